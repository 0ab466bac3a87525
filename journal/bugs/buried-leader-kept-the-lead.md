# A buried leader took every write while its rollups fell behind

**Found** by a model that traced a collapse, with the case `buried-leader-keeps-the-lead-while-its-rollups-fall-behind`.

**How it showed.** A leader of one core confirmed 99% of the posts while its windows were 17 to 51 s late. Its followers had cores to spare, and `status` was silent.

**Cause.** Writes got their share of the cores whatever the rollups needed, so they were never slow and the room never closed. Nothing measured a fold's lag.

**Fix.** [Rollups come before ingest](../rollups-before-ingest.md), which has the figures and the cost.

**Tests.** `TestWhileTheLeadersFoldLacksTheCoresEveryWriterTakesFewPointsAndStatusSaysSo` on real nodes, and `TestALeaderThatIngestBuriesLagsOnceItsWindowIsLate`, `TestAFoldLagsOnlyIfItLosesGroundAtTheCores`, `TestWhileRollupsLagAFloodGivesWayAndALightSenderDoesNot`, `TestLaggingFoldsMoveTheLeadOnlyToAnHeirThatKeepsUp`.
