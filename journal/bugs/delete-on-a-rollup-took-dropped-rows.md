# A delete on a rollup took the raw rows of a hidden drop

**Found** by a tester (a model): `delete-on-a-rollup-takes-the-raw-rows-of-a-hidden-drop`.

**How it showed.** The dry run named only the rollup. The undo of the drop then brought back 0 of 240 rows.

**Cause.** The check for rows below passed over those of a drop, while the delete reached every file below.

**Fix.** The check counts them, and the refusal names the drop.

**Cost.** Such a delete must name the raw table, or wait for the drop.

**Test.** `TestADeleteFromARollupSparesTheRawRowsOfADrop`.
