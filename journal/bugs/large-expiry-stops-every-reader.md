# A large expiry stopped every reader, and took writers past their memory

**Found** by two testers (models) on real processes: one under a load of 10 million files, and one of readers.

**How it showed.** When three million files expired, all six readers stopped following the log for over a minute, and most writers passed their 4 GiB. After a drop of a million files, a paged reader of 512 MiB passed its limit as it caught up.

**Cause.** The catalog's edits came in pieces, but all tombstones since a reader's last patch came in one message, each as a record of its own. The feed was silent while that was built, so the reader left for another writer, where the patch was larger still. Nothing ended the abandoned builds. The patch also began at a watermark up to 128 entries too early, and each of those may remove 20,000 files. A reader that was a few rounds behind got all that again with every batch.

**Fix.** A patch names the queue's full chunks as they are stored, which copies nothing. The feed sends them ahead of the patch, one at a time between its news, and so stops when its reader leaves. A feed remembers the exact watermark of its last patch. A reader keeps only the digests of the chunks that it has no room for. Sending such a reader back to a checkpoint was the other choice. But the newest checkpoint may be from before the expiry, and the reader would go round until the next.

**Cost.** A reader that kept digests gives no backup until the next checkpoint. A chunk is compressed once for each reader that lacks it. A reader of the fifth release still gets one long message, so upgrade the readers before a large expiry. In the first case the readers are now current 2 s after they wake, and in the second the reader peaks at 402 MiB. Those are single runs.

**Test.** `TestNoMessageGrowsWithTheTombstonesThatAReaderLacks` and `TestAReaderMayKeepStubsForTheTombstonesThatItLacked`.
