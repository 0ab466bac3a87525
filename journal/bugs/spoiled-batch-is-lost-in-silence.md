# A spoiled batch is lost in silence

**Who found it.** A model, which listed it as a known issue.

**How it showed.** A power cut spoiled the last batch on every writer, before the archive had it. The cluster went on without a saved plain commit, and `status` was clean.

**The cause.** The writers knew that every log was spoiled, and only logged that.

**The fix.** A writer that goes on although the spoiled logs make a strong quorum says so in its pulses until it restarts, and `status` reports `commits_in_doubt`.
The commit itself cannot be brought back, since no copy of it is left. To halt would stop a cluster whose last batch was nearly always a tick.

**The test.** `TestTheStatusSaysThatEveryCopyOfABatchWasSpoiled`.
