# One lost write kept a plain commit out of the archive for too long

**Found** by a model that [measured the archive](../last-stalls.md#the-04-s-of-the-archive).

**How it showed.** A plain commit that had just missed a segment took over 0.4 s to be archived if one write was lost, on any bucket.

**Cause.** The gap between segments was 250 ms, and a write gets its second copy after 150 ms. After an outage, a writer also paused for up to 2 s unless somebody waited.

**Fix.** The gap is 150 ms. The pause is at most 0.5 s while the archive lacks any client's change. That came from `TestNothingIsDeletedWhileTheArchiveLacksItsIntent`, which failed with the shorter gap alone.

**Cost.** Up to 2.7 more writes a second while only plain commits flow, and up to two attempts a second from each writer in an outage.

**Test.** `TestAPlainCommitIsArchivedInTimeThoughOneWriteIsLost`. [The loss itself stays](../restore-evidence.md#what-stays).
