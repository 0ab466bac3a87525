# One sender's slow bodies shut out the others

**Found** by a tester, with the case `slow-bodies-of-one-sender-shut-out-the-others`. Sixty bodies stalled near their ends, and an idle writer refused every other sender for a minute.

**Cause.** A body is charged as it arrives. After 1 s the room took back its place, but nothing took back its memory.

**Fix.** Once a write lacks memory, bodies that have been arriving for over 0.5 s are cut until they hold half of it, beginning with the youngest of the sender that holds the most. A fixed share for each sender would have refused a backlog on an idle writer. To charge an unfinished body only for its buffer would have moved the limit by a factor of four, and had more writes run out once they were whole.

**Cost.** A sender on a slow link may have to send some bodies again while memory is short.

**Test.** `TestOneSendersStalledBodiesLeaveMemoryToAnother`.
