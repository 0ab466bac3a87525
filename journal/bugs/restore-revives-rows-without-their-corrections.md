# Rows returned from an expiry or an undone delete without their corrections, unnamed

**Found** by testers (models): once by a random operator on processes, and then as `whole-after-undo-lacks-a-late-point`.

**How it showed.** A backup was taken, points were corrected, both versions expired, and the retention was cleared. Restoring that backup showed the old values, and no command named them.
With a late point, and too short a retention on both tables or an undone delete, a rollup counted 2 of 3 points and was called whole.

**Cause.** A restore judged what was lost by the objects that it found. These had been deleted after their grace, while the backup's hold kept the older ones. So nothing was left to raise a doubt.

**Fix.** The corrections cannot return, and the rows must, since that is what such a restore is for. It now goes by the removal itself. Where the newest state has expired rows since the source, or a delete is undone, and the grace
may have passed, the report names those rows. No new rollup of them is whole. Nor is a restored one, unless the newest state still has its windows, which then tell of every late point. Rows that the restored retention takes again are not named.

**A second fix.** The model of points had let a late point leave no trace, and had excused all of the past whenever the report raised a doubt. It now counts every such point as lost, and takes its excuses from the objects that are left and from
the history that ended. That showed a window which was whole, without its late point, until its restored retention took it again. Such a window is now withheld too, in its own table only.

**A third fix.** A tester (a model) then hid the expiry from the newest state's records: by a reopen, by a drop that was undone, and by an expiry before the backup (`reopen-hides-a-lost-late-point`). An undone delete was also doubted
only up to the present (`undo-of-future-rows-is-called-whole`). A restore now also goes by the rows that the source has, and by the orders since.

**A fourth fix.** A lost point that was dated ahead of both the restore and all of the source's rows left no trace, as the fixer (a model) had noted. From level 4 a delete records the last time of the files that it meets,
also of one whose write it overtakes, and a restore's report carries that on. An undo doubts up to there. If there is no record, it names all of the delete's range. That is so below level 4, for a delete that no checkpoint has, and for one that came before `take-back`.

**Weighed.** To doubt all that any undone delete covers would stop `wholeUntil` for good after each undone drop. Expiring the rows again would defeat a restore after a mistaken retention. Doubting every expiry would stop `wholeUntil` a retention ago after each ordinary restore.

**Cost.** After such a restore the operator must vouch for those windows, even if no late point came, and for future ones too if a delete has no such record. That record is one stored field.

**Test.** `TestRowsThatReturnWithoutTheirCorrectionAreNamedAndNotWhole`, `TestANewRollupOfRowsThatHadExpiredIsNotWhole`, `TestAnUndoIsInDoubtOnlyOnceTheGraceHasPassed`, `TestRowsThatExpireAgainAreNotNamed`,
`TestAReopenHidesNoExpiry`, `TestABackfillUnderAnEarlierExpiryIsNamed`, `TestAnUndoneDropHidesNoExpiry`, `TestAnUndoneDeleteOfRowsThatAreDatedAheadIsNamed`, `TestAnUndoNamesALostPointThatIsDatedAheadOfTheBackupsRows`,
`TestAnUndoNamesAllOfADeleteThatDidNotKnowWhereItsRowsEnded`, `restore-revives-a-window-that-is-to-expire-again.txt`.
