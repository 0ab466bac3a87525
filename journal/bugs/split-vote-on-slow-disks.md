# Two writers with slow disks split the vote

**Found** by the simulator, once other changes had redrawn `TestAVoteAfterALongSyncOpensTheTermInOneAppend`.

**Cause.** Both stood in the same instant, so each had ranked itself first. A writer knows its own strains a pulse sooner than its peers do. On long links the higher id then gives way, but not on short ones, where a second ballot was thought cheap. On slow disks it costs two syncs.

**Fix.** The same rule holds once a sync takes 220 ms.

**Test.** `TestWritersThatDisagreeOnSlowDisksSplitNoVote`.
