# A restart in an outage left a gap in the archive

**Found** by a tester (a model): `restart-in-an-outage-leaves-a-gap-in-the-archive`.

**How it showed.** After 48,000 commits and a rolling restart, an undo was refused for good.

**Cause.** Only the log in memory was kept for the archive. That on disk was cut to ten files.

**Fix.** The disk keeps what the archive lacks, as far as memory does.

**Cost.** A sync takes a page, so a long outage can take 5 GB of disk, which a restart reads. Under 512 MiB of free space the old bound applies.

**Test.** `TestARestartKeepsWhatTheArchiveLacks`.
