# A delete on a rollup came undone after a restore

**Found** at e50b777 by a tester (a model): `restore-misses-a-delete-on-a-newer-rollup` and `take-back-revives-a-deleted-rollup`. The manual had admitted it for a window that was yet to be made.

**How it showed.** An erased turbine was back in a rollup for good, and its delete was listed as applied.

**Cause.** Such a delete is accepted only once the raw rows are gone. A restore, or taking back, brings those back, and the rollup is made from them. No refusal counted as success.

**Fix.** The report says which tables lie below the delete's. If the restored windows cannot be frozen, the series goes from the raw rows, by whole windows, and taking back leaves it out likewise. Those rows had gone anyway.
Another rollup of the same rows freezes first, and keeps them.

**Weighed.** Letting the delete wait in the rollup's record would spare that rollup. It needs a stored field, so it would help no backup of a released level, and no rollup that the backup lacks.

**A second fix.** Where that other rollup had yet to make any one window, it lost the series in all. Now each current window freezes, and from level 4 [taking back](take-back-leaves-a-rollups-windows.md) restores the others.

**Cost.** Until then those lack the series. The restore names the rollup.

**Test.** `TestARestoreRepeatsADeleteFromARollupWhoseRawRowsAreBack`, whose last case had demanded that the delete be only named; `restore-repeats-a-delete-in-a-window-yet-to-be-made.txt`; `TestManyRestores`;
`TestARepeatedDeleteSparesAnotherRollupThatIsYetToBeMade`, `TestRollupsOutliveTheirRawRowsThroughARestore`.

## A delete that stands

**Cause.** Where both rollups had yet to count the raw rows, the restore could only take those from both or from neither.

**Fix.** At level 4 the state keeps the delete, and hides its series in each of those windows as it lands, also in a rollup that is set later. The raw rows stay. This is done only where another restored rollup waits for them.

**Found on the way.** If the rollup was set after the newest checkpoint, the restore took its table for a raw one, and the series came back. It now follows the receipts too.

**Cost.** One stored field. Those windows take no write until they are reopened or a table is dropped, as the delete could not tell a later point from the others. Past 256 such deletes the raw rows go, as before.

**At level 3,** which has no such field, a delete of every series needs none: its windows have nothing to count, so they freeze unmade and the raw rows stay. They then take no write while those rows last.
The first attempt did so for any such delete, and a random history cleared the emptied rollup, set it again and saw the rows return. So the rollup must keep a row elsewhere.
`TestAtLevel3ARepeatedDeleteOfEverySeriesSparesAnotherRollup` shows it.

**Still open** at level 3, for a delete by tags, or from a rollup that the backup lacks or has no other row of.

| Weighed | Why it was not built |
|---|---|
| Freeze the delete's windows unmade, whatever its tags | That loses the other series of this rollup in place of one series of the other. |
| A pending delete with an index in the future | The deletes are kept in the log's order, and the released program would never finish that one. |
| Pause the rollup, and let `take-back` finish the delete | No order of level 3 freezes one rollup and not the other. |
| Copy the newest checkpoint's files of the other rollup | This is possible, as a revision can hide what lies beyond the windows. But those windows must freeze, and level 3 takes back no row there, so the first rollup would lose the later points of all series. |

**Test.** `TestARepeatedDeleteSparesAnotherRollupBeforeTakeBack`, `TestAStandingDeleteTakesNoLaterPoint`, `TestADeleteThatIsUndoneStandsNoLonger`, `TestARepeatedDeleteLeavesItsSeriesToARollupThatHasYetToCountIt`,
`TestHistoriesWhoseBackupIsBehindItsRollups`. The model of points learned of such deletes, and of the rows that a restore names as perhaps lacking their later changes, which it had demanded to be whole. `TestAtLevel3ARepeatedDeleteSparesAnotherRollup` is expected to fail.

## A rollup that the delete has emptied

**Found** by the fixer (a model), in a random history of the attempt above. It was there before, at levels 3 and 4.

**How it showed.** A restore repeated a delete that took all of a rollup's rows, and left the raw ones. The rollup was cleared and set again, and counted them.

**Cause.** A cleared rollup that has no row is forgotten, and with it that its windows were frozen.

**Fix.** From level 4 it is kept if a table below still has rows that were deleted from it. The rule of level 3 is fixed for good. A restore could take the raw rows there, but may be meant to bring those back.

**A gap.** A tester (a model) found `emptied-rollup-set-with-another-window-counts-deleted-rows`: a rollup with another window, start or source still replaced that record. Such a one is now refused, as it is for a table with rows.
`TestARollupThatARepeatedDeleteEmptiedTakesNoOtherWindow` shows it.

**Cost.** Such a table takes no raw rows and no other rollup until it is dropped.

**Test.** `TestARepeatedDeleteOutlastsAClearOfTheRollupThatItEmptied`. `TestAtLevel3ARepeatedDeleteOutlastsAClearOfTheRollupThatItEmptied` is expected to fail.
