# The unsealed jobs of one folder used up the open jobs

**Found** by a tester (a model), on real processes. The last release has it too.

**How it showed.** The store answered 400 to every write in the folders of some rollups. Each new window left a job that could not be sealed, and at 1,024 of those no table was rolled up.

**Cause.** The planner counted only the jobs that were running, and the log counts all that are open.

**Fix.** A lane starts no job while 32 of its own wait for their seals, or while any does and 256 do in all.

**Cost.** Such a table's other windows wait too. Over 700 tables that all fail like that could still fill the limit.

**Test.** `TestJobsThatCannotBeSealedLeaveRoomForOtherTables`.
