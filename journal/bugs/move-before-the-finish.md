# A move before the finish leaves objects that no sweep takes

**Found** by a tester (a model) of the fix for erasures after a move. It is **open** in part.

**Cause.** A standby holds objects that the old cluster had already deleted, until the mirror sweeps them. From level 8 the state records a move, and the first pass of the sweep goes through the whole prefix. Level 7 has no place for that record, so the promotion itself condemns the carried originals that it can judge.

**Left.** Another program's objects outside the swept prefixes, and carried originals if a restore has gone back since. Three ways were weighed, and none was built.

| Way | What stands against it |
|---|---|
| The promotion lists the whole prefix | That is minutes at 10 million files, while no write is taken. |
| The finish records the move from the restore's report | Deletes are called erased until then, and a pass that is under way must not count. It would also meet the originals that the promotion has already remembered. It is the best of the three. |
| To declare the whole prefix swept | The sweep would take other programs' uploads for good. |

**Test.** `TestAMoveBeforeTheFinishLeavesNoObjectOfAnotherProgramUnswept` is expected to fail.
