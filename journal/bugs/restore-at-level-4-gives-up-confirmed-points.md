# A restore at level 4 gave up confirmed points unasked

**Found** by a tester (a model): `restore-at-level-4-gives-up-confirmed-points`.

**How it showed.** `restore --yes` exited 0 with 0 of 50 points.

**Cause.** It knew of the loss, and only printed it.

**Fix.** With no whole archive, and with objects that may be later commits, a restore refuses unless it is given an index or a backup. The same holds while a take-back is awaited. The fourth release can then still bring the points back.

**Cost.** This build still cannot bring them back itself. An upload that was never committed causes a refusal too, since nothing tells the two apart.

**Test.** `TestABucketWithNoArchiveRestoresToItsCheckpointOnlyIfThatIsNamed` and `TestADisasterInMidUpgradeLosesNoMoreThanTheReleaseWould`.

**Since.** Levels 4 and 5 are [no longer served](../levels.md#level-7-and-serving-one-old-level), so what is said here of serving them has gone, with its tests.
