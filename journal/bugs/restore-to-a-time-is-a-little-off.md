# A restore to a time was off by up to a quarter of a second

**Found** by a model, while it fixed the restore across a jump of the clocks.

**How it showed.** `restore --to TIME` kept a commit that was saved 0.1 s later, and gave up an earlier one whose id was from a clock a little ahead.

**Cause.** Between two ticks it went by the times in the requests' ids. An id is made before its request is sent, by any clock.

| Option | Verdict |
|---|---|
| Refuse whenever a request lies between the two ticks | Under load it would always refuse. |
| Put a time in each entry | It needs a level, and the entry is made before it is saved. |
| **Put the time beside each entry in its segment** | Chosen. The last release passes over the field, and no replay reads it. |

**Fix.** The leader reads the cluster's clock after it has applied a batch, and before it answers. Its segments carry those times. Where a request near the time has none, the restore refuses and names two indexes. Ids no longer count.

**Cost.** One reading of the clock for each batch, and 9 bytes for each entry before compression. A time is refused within 2.75 s after a request that an earlier release archived, and between the timed neighbours of one that a follower or a new leader did.

**Tests.** `TestARestoreToATimeKeepsNoCommitThatWasSavedLater`, `TestARestoreToATimeKeepsACommitWhoseIDIsALittleAhead`, `TestATimeBesideACommitThatTellsNoneIsRefused`, and with real writers `TestARestoreToATimeKeepsJustWhatWasConfirmedByThen`.
