# Taking back left the windows whose raw rows were gone

**Found** by a tester (a model): `take-back-leaves-rows-and-calls-the-hour-whole`. Another found its twin: a table was dropped, and every node lost before the next checkpoint.

**How it showed.** A backup was older than the raw retention. The rollup's objects were the only record of the hours since, and were named and left.
After the drop they were not even named, and a late point's window was called whole.

**Cause.** Taking back relied on making rollups again from raw rows. A rollup's rows add up, so one object cannot simply be added: a second copy, or a window that is partly there, would count twice.
The restore also took a rollup's object for one that would be made again, though a receipt had dropped its raw table.

**Fix.** The restore divides the newest checkpoint's rollup files into sets that share no window, and notes which windows were whole and final. Taking back commits a copy of a set in place
of what those windows hold, and freezes them. It leaves a window that its raw rows can make again. The log refuses the change if a client has written at or before that time since the restore, or if a delete has overtaken it.
A raw object that a drop hides is reported as left behind.

**Weighed.** Filling only empty windows needs no record of writes, but loses the rest of the window that the backup cuts. Grafting the checkpoint's record at the restore would register keys
that may be condemned, and would undo what an older backup is restored for.

**What is left.** These are named, and not called whole: windows that were not final in the checkpoint, which takes a grace shorter than its age (the first case has one, and still counts 30 of 60), those into which a point was written before `take-back`, and the series of a delete that cuts one.
No rule can add a window's sums to later points, since either may hold a correction of the other.

**Cost.** Level 4. The windows are not called whole until `policy vouch`.

**Test.** `TestARollupWhoseRawRowsAreGoneIsTakenBack`, `TestAWindowThatIsTakenBackUndoesNothingThatOvertakesIt`, `TestARollupOutlivesADropThatOnlyAReceiptShows`, `TestRollupsOutliveTheirRawRowsThroughARestore`.

## After a second restore, an earlier point or a delete that cuts

**Found** by the fixer (a model), and listed as open.

**Cause.** A second restore threw the sets away, as it did not ask which points had come since. One write counted as touching all later times. A delete that cut a window kept all of its series out.

**Fix.** A second restore keeps each set, less the windows that the newest checkpoint or the source shows as written to. Where a later state has files of the same windows, the earlier set wins, since those may be made of only some of the raw rows.
A write touches only its files' spans, up to 1,024 gaps. A window that a delete cuts returns without the delete's series, and is named, unless the cluster has rows there that this would replace.

**A wrong guess.** Any later file in the source first counted as a write. A backup of the epoch between then lost the windows, in one seed of ten.

**Test.** `TestARollupsWindowIsTakenBackAfterASecondRestore`, `TestAnEarlierPointKeepsNoWindowFromBeingTakenBack`, `TestADeleteThatCutsAWindowKeepsOnlyItsOwnSeriesFromBeingTakenBack`,
`TestRollupsOutliveTheirRawRowsThroughThreeRestores`.

## Beside a later point

**Cause.** The restored cluster accepted a write, or a delete that cuts a window, which the lost history would have refused, since it did not know that the window was frozen. After that no answer is right: the point may be a correction of one in the sums.

**Fix.** The restore reserves those windows in the raw table's record, as the rollup may not be set yet. They refuse such a write or delete until `take-back` has visited the rollup, they are reopened, or the sweep is released.

**Not chosen.** Putting back only the series that nobody wrote to would still lose the others.

**Cost.** Level 4, and one stored field. A program that replays its old points before `take-back` is refused there, as it would be after it.

**Test.** `TestARollupsWindowIsTakenBackBesideALaterPoint` had the write succeed, and now demands the refusal and the window. `TestADeleteThatWouldCostASeriesItsWindowWaitsForTakeBack`, `TestAWindowWaitsForTakeBackNoLongerThanItIsWanted`,
`TestRollupsOutliveTheirRawRowsBesideALatePoint`. Three older tests reopen the window before their write or delete. The model of points lets a restored cluster refuse what the lost history could, while that one's windows wait.

## A window that was not whole

**Found** by another fixer (a model), who traced a random run.

**How it showed.** A window that an earlier restore had gone back over, and that nobody had vouched for, was named and left, though it was the only record.

**Cause.** Such a window might be worse than the restored one, so it was never taken. Nor was one whose raw objects went after the newest checkpoint.

**Fix.** Both are put back where no file of the chain reaches into them. The first also replaces the restored rows if its chain has stood since the backup and lost no file, as it has then counted them. And where a lost delete cut a frozen window, its caller's `keep` or `widen` now stands: the series had always been left out.

**Cost.** None.

**Test.** `TestAWindowThatWasNotWholeIsTakenBackWhereNothingElseIs`, `TestAWindowThatWasNotWholeTakesThePlaceOnlyOfRowsThatItHasCounted`, `TestAWindowIsTakenBackThoughNoCheckpointHasItsExpiry`, `TestAWindowHeedsTheChoiceOfALostDeleteThatCutIt`.

## A window whose expiry no checkpoint had

**Cause.** With a grace shorter than the time between two checkpoints, or while those failed, a window could be made and its raw objects deleted with no checkpoint in between. Its files were then [in no state](../no-fix.md#a-window-that-no-checkpoint-has).

**Fix.** From level 4 a checkpoint records how many keys had been buried. The leader deletes no later one of a rollup or its source, and writes a checkpoint within 3 s if that holds it up.

**Cost.** While checkpoints fail, deletion stops at the first such object, for all tables. Under a grace of less than 30 s, an object may stay 3 s longer, and checkpoints come more often.

**Test.** `TestARolledUpObjectOutlastsTheLastCheckpointThatListsIt`, `TestRollupsOutliveRawObjectsThatGoBetweenTwoCheckpoints`.

## Reserved for a rollup that nobody wants

**Found** by a tester (a model), in the fix above: `reserved-windows-of-an-unwanted-rollup-stay-closed`. The refusal named `policy reopen`, which was itself refused as the table had no rollup. It is now accepted wherever the table is closed.
`TestWindowsOfARollupThatIsNotSetAgainCanBeReopened` shows it.

**Since.** Levels 4 and 5 are [no longer served](../levels.md#level-7-and-serving-one-old-level), so what is said here of serving them has gone, with its tests.
