# A restore without the last segment claimed every point

**Found** by a tester (a model): `restore-without-the-last-segment-says-it-has-everything`.

**How it showed.** After the deletion that the refusal advised, half of the points passed for all.

**Cause.** That deletion removed the only sign of the segment.

**Fix.** A damaged newest segment is a broken archive, with the usual `--to`, and the fence goes behind it. Each witness now names the newest segment that its writer has seen, so one that is absent counts too. A bucket with an archive and no witness counts as a copy.

**Cost.** None.

**Test.** `TestAFenceBehindADamagedSegmentNeitherHidesItNorKeepsItFromBeingPutBack`, `TestAWitnessShowsThatTheArchiveHasLostItsEnd` and `TestABucketWithAnArchiveAndNoWitnessCountsAsACopy`.

The seeded test found a bug in this fix, in 3 of 150 seeds. Such a fence begins where the damaged segment does, so once that was put back a replay from there started at the fence.

A segment of the last second that vanishes leaves no sign, and is a known issue. To close that, each answer would have to wait for a second object.
