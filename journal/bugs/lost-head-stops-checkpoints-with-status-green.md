# A lost head stopped all maintenance with status green

**Found** at e50b777 by a tester (a model): `lost-head-stops-checkpoints-with-status-green`.

**How it showed.** With `_keelson/head` deleted and no policy due, checkpoints and deletion stopped for good. Only the log said so.

**Cause.** The gate's failure is no job's, so it never became a setback, and nothing looked at the age of the checkpoint.

**Fix.** What has held up all of a leader's maintenance for 30 s goes into its pulse, and every node raises `maintenance_stuck` with those words. So does a checkpoint that is
15 minutes old, whatever the cause. `KeelsonMaintenanceStuck` pages.

**Cost.** None.

**Tests.** `TestAGateThatKeepsFailingIsNamedUntilItWorks`, `TestACheckpointThatIsLongOverdueIsAProblem`.
