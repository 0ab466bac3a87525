# A delete cut the windows of an older copy of a rollup

**Found** by a model, and listed as a limit.

**How it showed.** A delete of six hours took a whole day from a copy that the last release had made.

**Cause.** Such a copy does not say how long its windows are, so the log goes by their starts.

**Fix.** To go by the start keeps a window that the range's start cuts, and widens to one that its end cuts. A delete is now refused unless the caller has asked for just that, or its range has no such edge. That is checked before the log, so it holds at every level.

**Cost.** A delete from the middle of such a copy is refused even if it gives whole windows.

**Left.** A write, and a query that lists no file, know the table for a copy by its first file. So they miss one to which an earlier release has added a point before its first window. To find that, each would have to list all files of every raw table. `TestAnOlderCopyWithAnEarlierRawPointTakesNoWrite` and `TestAnOlderCopyWithAnEarlierRawPointMissesNoWindowThatIsCut` are expected to fail. A window with no last value does not say how far its points reach, so a query counts it at its start.

**A query within a file's last window** listed no file, and answered that there were no points. It was thought that only a listing of all earlier files could tell. But the table's first file shows whether it is such a copy, and `State.FirstFile` fetches only that.
A query of raw rows that finds no file now asks for it, which can cost a paged reader one more fetch of its catalog. The check skips the files whose windows ended before the range.

**Test.** `TestADeleteFromAnOlderCopyOfARollupTakesNoWindowThatItCuts`. `TestAQueryOfAnOlderCopyOfARollupMissesNoWindowThatItCuts`. `TestAQueryOfAnOlderCopyCutsNoWindowThatHasNoLastValue` is expected to fail.

**What the fix first got wrong.** Its refusal advised a range from the first row on, and did not say what that deletes. A tester (a model) followed it, and lost 138 points that were meant to stay. The refusal now says so, and gives the form for the other end too.

**One write ended the guard.** A tester (a model) wrote a point before the first window of such a copy. It was taken, and a delete of 10 s then took all 30 points of a window. The table was known for a copy by its first file alone.
A delete now looks past raw files for the first file of windows. And the door refuses a write if the table's first file holds windows, unless the table is a mixed one from below level 3. Neither changes what an entry does.
The tests are `TestAnEarlierRawPointInAnOlderCopyOfARollupLetsNoDeleteCutAWindow` and `TestAnOlderCopyOfARollupTakesNoWriteUntilItIsDropped`.

That has a cost. A delete from a raw table lists its files up to the range's end, which a paged reader must fetch. A write lists one file of each of its tables. A program that wrote to such a copy is now refused.

**That fix took a mixed table for a copy.** A tester (a model) found that a raw table with a former rollup's windows, from below level 3, refused a delete of its raw rows, and the cure that `status` names. The guard had already done so if a window came first.
Writes and deletes now share one rule, which passes over mixed tables (`TestAMixedTableIsNotTakenForAnOlderCopyOfARollup`). So a delete goes by the starts of such a table's leftover windows, as it does in the last release.

**A later raw point hides the copy,** as a tester (a model) showed. A range that lists only that point's file is taken for one of a raw table. To ask for the first file in every raw query would cure it, but makes each depend on one more page of a paged catalog, and there was no time to test that. `TestALaterPointInAnOlderCopyHidesNoWindowThatIsCut` is expected to fail.

**The look back met other programs' files.** Seed 378 of `TestManyHistories` failed after the check had begun to run for ranges with no file. It listed all earlier files of a dropped rollup's table, and one of another program refused a query whose range did not hold it. It now lists only the shard of rollups.
