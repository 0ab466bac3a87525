# One stalled body shut out the others

**Found** by the tester (a model) of [the fix for many slow bodies](slow-bodies-of-one-sender-shut-out-the-others.md), with the case `one-stalled-body-shuts-out-the-others`. One body of 24 MB stalled near its end, and an idle writer of 512 MiB gave another sender 429 for all of 17 writes.

**Cause.** That fix spared each sender's oldest body, whatever it held. One body can be charged all of the memory, for points that it has yet to become.

**Fix.** The oldest is cut too if it holds over an eighth of the memory, and has not gained the charge for 32 KiB of text in 0.5 s. So a byte now and then does not keep it.
To shrink it to its buffer was weighed: the buffer alone can be over half of a small writer's memory.

**Cost.** A large body on a link that pauses is sent again, if another sender lacks memory just then. One that keeps arriving is still spared, and has all of the memory only near its end.

**Test.** `TestOneLargeBodyGivesWayOnlyIfItHasStalled`.
