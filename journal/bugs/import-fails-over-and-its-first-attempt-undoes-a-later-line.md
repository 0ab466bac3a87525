# An import's first attempt undid a later line

**Found** by a tester, with the case `import-fails-over-and-its-first-attempt-undoes-a-later-line`. A writer was cut off for 1.6 s just after a piece had arrived. The client went on through another, and the first attempt then took its place above a correction.

**Cause.** `WriteLines` stated no deadline, and returned as soon as any attempt had succeeded. It leaves a silent node after 1.5 s, and a write has 4 s to take its place.

**Fix.** Each attempt states a deadline, and the call does not return before that of an unanswered attempt has passed. The deadline counts from the time that the node tells in answer to a ping. By the client's own clock, one that is 4 s behind would have had every write refused. To wait 4 s with no deadline was the other option, but a proxy or slow reservations stretch those 4 s.

**Cost.** One more round trip for each call. After an unanswered attempt the call lasts 4.5 s and 1 s for each MiB, even if its context ends.

**Test.** `TestWriteLinesReturnsOnlyOnceNoAttemptCanStillTakeItsPlace`.
