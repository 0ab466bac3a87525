# An undo window counted the time in which its order waited to be saved

**Found** by the simulator, in two seeds that other changes had redrawn. An undo was too late 0.9 s after its order was saved, under a window of 2 s.

**Cause.** The window began with the first tick after the order in the log. Both waited 2 s to be saved, across a change of leader, and the next tick counted that time.

**Fix.** From level 8 it begins with the first tick that knows the order as archived. That was proposed after the order was saved.

**Cost.** An order may become final a tick later.

**Test.** `TestTheTimeThatAnOrderWaitsToBeSavedIsNoPartOfItsUndoWindow`.
