# A missing tag merged rows away

**Found** at 13e2537 by a tester (a model): `missing-tag-destroys-handed-over-rows`, `one-file-for-each-turbine-loses-all-but-one`.

**How it showed.** 480 of 720 readings, and 300 of 400, were destroyed after an adoption that exited 0.

**Cause.** One row group of each page was sampled, for a remark. Files were never compared with each other.

**Fix.** Every file that repeats a point of its own, or of another file of the run, is refused unless `--allow-repeats` is given. The refusal names the likely tag.

**Cost.** See [the design](../checked-adoption.md). Four cases adopted repeats in their set-up, and were run again with the flag.

**Test.** `TestExactlyTheObjectsThatRepeatAPointAreRefused`, `TestARefusalNamesTheMissingTagAndOutlastsACursor`, `TestASieveWithNoRoomStillFindsEachRepeat`.
