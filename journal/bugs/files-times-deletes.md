# Files times deletes were unbounded in an event and in a query

**Found** by a tester (a model): `one-watch-event-with-many-deletes-kills-a-reader`. The twin in queries was a lead of the same tester.

**How it showed.** One commit of 100 files, as of an index before 1,000 deletes with long tags, made an event of 600 MB as JSON. With four watches the reader passed 1.4 GiB and had sent nothing after 10 s.

**Cause.** Each file repeats the deletes that are pending on it. A page is cut by bytes, but an event cannot be. [The bound on a late commit](late-commit-under-many-deletes.md) counts
neither the deletes' bytes nor expired ranges, and does not cover a job's outputs. A query charged each file a fixed amount, whatever its list.

**Fix.** A node notes at most 16 MiB of what one entry's added files hide. A watch that needs more ends with `out_of_range`, after which every client lists again. This is not replicated state, so it holds at every level.
A query is charged for each list that differs, and is refused past 640 MiB. Lists are shared up to a number of deletes in place of 64 lists, which the 64 stripes could exceed.

**Cost.** Such a watch needs a new listing.

**A job's inputs.** With a file between each two of 1,024 pending deletes, every file had another list, and a job held about 50 MB of them. A listing now keeps such lists as pieces of one run, which grows at either end.
That covers deletes of series, of all that is older than some time, and of a range that moves on, in any order of the files (`TestFilesBetweenManyDeletesHoldEachDeleteOnlyAFewTimes`, which was an expected failure, and `TestSharingChangesNoListOfDeletes`).

**A merge's inputs.** A second fixer (a model) found by reading that a merge, and a writer's check of it, looked their inputs up one by one, past that sharing. Each input had a list of its own even under deletes of one shape, which for 4,096 inputs under 1,024 deletes comes to 320 MiB.
They now share as a listing does (`TestTheInputsOfAMergeAndOfItsCheckShareTheirPendingDeletes`).

**Left.** Deletes of scattered ranges give each file another subset, which no run holds, and a job is not charged for those. A merge now takes only as many inputs as list 65,536 deletes between them (`TestAMergeUnderScatteredDeletesTakesOnlyTheInputsWhoseListsFit`), so it may need more rounds. A rollup cannot leave inputs out. Only an administrator can order them. `TestFilesBetweenDeletesOfScatteredRangesHoldEachOnlyAFewTimes` is expected to fail.
Lists of pointers would take a twelfth as much, but `File.PendingDeletes` is public.
Two other ways were read through, and not built. To give each file the deletes that miss it too would make the lists pieces of one run, but a fold takes a delete that has left a file's list for rows that are back, and would recount.
To reserve for the lists would have a job hold memory while it waits for the executor's, which the budget forbids since it can deadlock.

**Tests.** `TestAnEventWhoseFilesHideTooMuchSendsItsWatchBackToAListing`, `TestAQueryIsChargedForEachDifferentListOfDeletes`, `TestAQueryNeedsRoomForWhatItsFilesHide`. The reader of the first case now peaks at 83 MiB.
