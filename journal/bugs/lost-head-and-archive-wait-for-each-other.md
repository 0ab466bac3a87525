# A lost head and the archive wait for each other

**Found** by a tester (a model): `lost-head-after-a-restore-stops-all-writes` and `lost-head-and-archive-wait-for-each-other`.

**How it showed.** No point was confirmed until the head was put back.

**Cause.** A new head needs the archive to vouch for the log. The archive waited for a checkpoint to go on from, and a checkpoint needs the head.

**Fix.** None has been tried. An archive that cannot be extended gives no evidence, so the head needs another.

**Cost.** None.

**Test.** `TestALostHeadIsReplacedWhileTheArchiveWaitsForACheckpoint`, which is expected to fail.
