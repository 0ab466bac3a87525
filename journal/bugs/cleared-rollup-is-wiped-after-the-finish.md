# Setting a cleared rollup again after the finish wiped it

**Found** by a tester (a model).

**How it showed.** `cleared-rollup-is-wiped-after-the-finish`: 0 of its 144 old points were left.

**Cause.** The raise to level 3 made dirty every window of a cleared rollup whose source had not expired. But a delete or a client may have emptied the source
meanwhile, which the old rules did not record.

**Fix.** The raise to level 4 freezes those windows that have rows where the source shows none, or where a remembered delete without tags has taken a span since
the clear.

**What failed.** Looking at the source's files alone misses a delete of a part of a window, or from the middle of a merged file.

**Cost.** Level 4. Those windows are not called whole, and take no late points until a reopen. A delete by tag that left other series does reach the rollup when
that is set again.

**Test.** `TestAClearedRollupKeepsTheRowsWhoseSourceWasEmptiedAtLevel2`.
