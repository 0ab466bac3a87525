# Files times deletes were unbounded in an event and in a query

**Found** by a tester (a model): `one-watch-event-with-many-deletes-kills-a-reader`. The twin in queries was a lead of the same tester.

**How it showed.** One commit of 100 files, as of an index before 1,000 deletes with long tags, made an event of 600 MB as JSON. With four watches the reader passed 1.4 GiB and had sent nothing after 10 s.

**Cause.** Each file repeats the deletes that are pending on it. A page is cut by bytes, but an event cannot be. [The bound on a late commit](late-commit-under-many-deletes.md) counts
neither the deletes' bytes nor expired ranges, and does not cover a job's outputs. A query charged each file a fixed amount, whatever its list.

**Fix.** A node notes at most 16 MiB of what one entry's added files hide. A watch that needs more ends with `out_of_range`, after which every client lists again. This is not replicated state, so it holds at every level.
A query is charged for each list that differs, and is refused past 640 MiB. Lists are shared up to a number of deletes in place of 64 lists, which the 64 stripes could exceed.

**Cost.** Such a watch needs a new listing.

**Left.** A job's list of inputs is still not charged for its deletes. Only an administrator can make those differ. With a file between each two of 1,024 pending deletes they take about 50 MB (`TestFilesBetweenManyDeletesHoldEachDeleteOnlyAFewTimes`, expected to fail).

**Tests.** `TestAnEventWhoseFilesHideTooMuchSendsItsWatchBackToAListing`, `TestAQueryIsChargedForEachDifferentListOfDeletes`, `TestAQueryNeedsRoomForWhatItsFilesHide`. The reader of the first case now peaks at 83 MiB.
