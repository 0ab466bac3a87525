# A task that was larger than its part was charged only in part

**Found** by a reviewer (a model), in the code. A test then showed it.

**Cause.** A reservation was cut to what its part can reach, about a third of a writer's room, and its task went on with all that it had asked for. So a large undo or copy could begin beside full folds and a full share of writes.

**Fix.** The rest counts as held, so caches give way to it. The task waits until other work leaves that much unused, or holds under an eighth of the room. Telling each caller the smaller size would not help: neither an undo nor a row group can be made smaller on demand.

**Cost.** Such a task waits for a lull on a busy node. Work that arrives later still gets its own share.

**Test.** `TestATaskThatIsLargerThanItsPartCountsInFull`.
