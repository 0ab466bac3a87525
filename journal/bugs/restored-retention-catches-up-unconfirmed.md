# A restored retention caught up though nobody had confirmed the time

**Found** by a tester (a model): `restored-retention-catches-up-unconfirmed`.

**How it showed.** Rows expired that had time left by the restored clock.

**Cause.** A writer's record of its machine's boot outlived the restore, and vouched for the gap.

**Fix.** That record names its epoch.

**Cost.** After the upgrade, a cluster that was ever restored makes that record anew.

**Test.** `TestUptimeVouchesForNoTimeAcrossARestore`.
