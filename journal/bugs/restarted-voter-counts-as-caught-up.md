# A voter that had not caught up since its restart counted as sound

**Found** by a tester (a model): `voter-that-is-far-behind-after-a-restart-is-not-reported` and `member-remove-counts-on-a-writer-that-is-catching-up`.

**How it showed.** A voter was 200 entries behind after 35 s, and `status` exited 0. `member remove` of another writer was accepted, and nothing was saved for 45 s.

**Cause.** A restarted node has no bound on its staleness, which `status` read as zero. The check of a removal asked only whether the rest were live.

**Fix.** A report says for how long such a writer has been catching up, and `writer_stalled` names it after the usual 10 s. A removal counts only on voters within those same 10 s. A reader with no bound no longer counts as one that works, so it hides no loss of others.

**Tests.** `TestARemovalDoesNotCountOnAWriterThatHasNotCaughtUpSinceItsRestart`, and two rows of `TestStatusVouchesOnlyForWritersThatWouldGoOnSaving`.
