# A delete was called erased while a live file held its expired row

**Found** by the model of points.

**How it showed.** A rollup's file held a hidden row in a window that the delete cut.

**Cause.** Nothing showed in that window, so nothing was to be made again, and the delete passed it over.

**Fix.** The delete takes its series from such a window too. One that cannot be applied to a rollup's rows must choose `keep`.

**Cost.** Level 4.

**Test.** `TestADeleteTakesTheExpiredRowsOfAWindowThatItCuts`.
