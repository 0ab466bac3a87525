# A delete cut the windows of an older copy of a rollup

**Found** by a model, and listed as a limit.

**How it showed.** A delete of six hours took a whole day from a copy that the last release had made.

**Cause.** Such a copy does not say how long its windows are, so the log goes by their starts.

**Fix.** To go by the start keeps a window that the range's start cuts, and widens to one that its end cuts. A delete is now refused unless the caller has asked for just that, or its range has no such edge. That is checked before the log, so it holds at every level.

**Cost.** A delete from the middle of such a copy is refused even if it gives whole windows.

**Left.** A window with no last value does not say how far its points reach, so a query counts it at its start. The last section says what is left of copies with raw points.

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

**A later raw point hid the copy,** as a tester (a model) showed. A range that listed only that point's file was taken for one of a raw table. The last section has the fix.

**The look back met other programs' files.** Seed 378 of `TestManyHistories` failed after the check had begun to run for ranges with no file. It listed all earlier files of a dropped rollup's table, and one of another program refused a query whose range did not hold it. It now lists only the shard of rollups.

## The state now knows such a copy

Writes and queries knew a copy by its first file, or by the files of their range, and one raw point could hide it from either. From level 6 the table's record says that it is one.
The raise looks for them, a later commit of windows to a raw table marks it, and the mark goes with the last file of windows. A marked table gets the full check, and any other costs what it did.

**What was tried.** To ask for the first file in every raw query would have cured only the later point. It would also make each query of every table depend on one more page of a paged catalog, for good.
A raise that read every file took 0.39 s for 3 million. That is 13 s for 100 million, in which no writer applies anything. So it reads at most a million files, shared evenly among the tables.

**Cost.** The raise takes up to 0.3 s longer. `model.Lineage` has one more field. Each raw query of a marked table lists its earlier files.

**Left.** Nothing records it below level 6. While nodes of the last release serve, they have no such guard at all. The raise also misses a copy whose first window lies behind more raw files than its share, which is 10,000 with 100 tables.
`TestALaterPointInAnOlderCopyHidesNoWindowThatIsCutAtLevel5`, `TestAnEarlierPointInAnOlderCopyHidesNoWindowThatIsCutAtLevel5`, `TestAnOlderCopyWithAnEarlierRawPointTakesNoWriteAtLevel5` and `TestTheRaiseFindsAnOlderCopyBehindMoreRawFilesThanItsShare` are expected to fail.

**Tests.** `TestALaterPointInAnOlderCopyHidesNoWindowThatIsCut`, `TestAnOlderCopyWithAnEarlierRawPointTakesNoWrite` and `TestAnOlderCopyWithAnEarlierRawPointMissesNoWindowThatIsCut` were expected failures. `TestTheRaiseFindsAnOlderCopyBehindAnEarlierRawPoint` is new.

## A rollup of such a copy

A tester (a model) set a rollup of 30 minutes on an hourly copy. Queries that had been refused then gave 60, 0, 60, 0 for four times 30. The rollup counts each of the copy's windows at its start, and only the legs that read the copy itself were checked.
From level 6, a leg that reads a rollup of a marked table is checked against the copy's rows in its span. To refuse every rollup of such a copy would have barred those of whole windows too, and would not have mended one that was set before the upgrade.

**Cost.** A query of such a rollup also reads the copy's files in its range.

**Left.** The order is still accepted, since nothing records how long the copy's windows are. Once the copy's rows have gone, nothing shows the cut, and `TestARollupOfAnOlderCopyThatHasExpiredHidesNoWindowThatIsCut` is expected to fail. Below level 6 no table is marked.

**Tests.** `TestARollupOfAnOlderCopyHidesNoWindowThatIsCut`, `TestARollupOfWholeWindowsOfAnOlderCopyAnswers`.

## The operator declares the window

Each fix above guessed from the files, and each left a case. Now `keelson policy window` gives such a table the origin that a new copy has. Until then, whatever depends on the length is refused.
The check of last values in each query, the look at a table's first file in each write, and the rules for deletes by a window's start are gone. Most of the tests that are named above went with them.

**Options.** An order would show in the history, and could be corrected. But it needs level 7, so the table would have been refused for the whole of a roll, with no cure. An origin is a change that level 6 takes.

**Cost.** A query that cut no window was answered before, and now waits for the declaration. Nothing shows that a declared length is too short, and it cannot be changed.
A copy that has taken a write which named a bucket already has an origin, and must be copied again first.

**Tests.** `TestAnOlderCopyIsRefusedUntilItsWindowIsDeclared`, `TestAnOlderCopyWithADeclaredWindowCutsNone`, `TestAWindowIsDeclaredOnlyWhereItCanBeTrue`.
