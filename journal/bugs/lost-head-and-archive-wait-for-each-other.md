# A lost head and the archive wait for each other

**Found** by a tester (a model): `lost-head-after-a-restore-stops-all-writes` and `lost-head-and-archive-wait-for-each-other`.

**How it showed.** No point was confirmed until the head was put back.

**Cause.** A new head needs the archive to vouch for the log. The archive waited for a checkpoint to go on from, and a checkpoint needs the head.

**Fix.** A new segment showed two things: that the chain has no fence, and that its end is of this log. Reading the end shows both. So while the archive waits for a checkpoint, the leader saves its new entry, and then
wants the chain to end with the last segment that it knows as its own, and the claim to name its epoch. The first guess, that an archive which cannot be extended gives no evidence, was wrong.

**Cost.** None.

**Tests.** `TestALostHeadIsReplacedWhileTheArchiveWaitsForACheckpoint`, and with a real writer `TestAHeadThatIsLostJustAfterARestoreIsReplaced` and `TestNoHeadIsReplacedBehindTheFenceOfAnEmptyArchive`.
