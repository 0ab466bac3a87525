# A slow compactor was said to lack the bucket

**Found** by a tester (a model): `slow-compactor-is-said-not-to-write`.

**How it showed.** Uploads took 3.5 s. Merges landed, and `status` said that the compactor could not use the bucket.

**Cause.** The fix that made a compactor try a write gave it the 3 s of a reader's read.

**Fix.** The write gets as long as the slowest bucket is given anywhere.

**Cost.** A compactor whose writes hang is named after about a minute. One that is refused is named as soon as before.

**Test.** `TestACompactorWhoseWritesAreMerelySlowIsNotReported`.
