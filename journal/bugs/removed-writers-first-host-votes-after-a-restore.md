# A removed writer's first host voted after a restore

**Found** by a tester (a model).

**How it showed.** A writer moved to a second host and was removed. After a restore its first host started, and became a fourth voter.

**Cause.** The check at a restore had its own copy of the leader's rule. It looked only at the directory's present id, and passed every id that had been replaced.

**Fix.** Both now call `Roster.Removed`.

**Test.** `TestARemovedWritersFirstHostStaysOutOfTheRestoredCluster`.
