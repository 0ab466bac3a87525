# An adoption through a writer of the last release merged rows away

**Found** by a tester (a model).

**How it showed.** During an upgrade, `adopt` with a missing `--tag` exited with 0, and one site's rows replaced another's.

**Cause.** The new request differed from the old only by the absence of `allow_repeats`, so the old writer took it.

**Fix.** The client calls `AdoptChecked`, which that writer lacks, and goes on to the next URL. A mark in the answer would come after the first batch is saved, and a question beforehand could reach another process than the adoption does.

**Cost.** The new command cannot adopt until one writer has been upgraded.

**Test.** `TestRepeatsAreRefusedThroughAWriterOfTheLastRelease`.

**Since.** Levels 4 and 5 are [no longer served](../levels.md#level-7-and-serving-one-old-level), so what is said here of serving them has gone, with its tests.
