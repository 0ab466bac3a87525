# A starved writer seemed to have a better bucket

**Found** by a tester (a model) on real processes. It came with [an earlier fix](busy-followers-keep-a-bad-bucket-in-the-lead.md), and was in no release.

**How it showed.** One writer was stopped for 400 ms and ran for 10, in turn. If it followed and the bucket hung for all, it was handed the lead: 2 to 8 terms in six hangs.
If it led and every call took 0.9 s, it stayed beside sound followers in 4 runs of 7.

**Cause.** A wait for the bucket leaves out the writer's pauses, so this one measured an eighth of it. Its CPU strain used to outweigh that, and the earlier fix stopped comparing the two.

**Fix.** For a leader with no bucket, CPU counts again against a candidate that loses three quarters of its time. A busy leader refuses a troubled bucket only if it is also clearly worse than that of most writers.
Each verdict is thus that of the code either before the earlier fix or after it.

**Not tried.** Counting pauses as waits would remove the bias itself, but would make every long pause look like a fault of the bucket.

**Cost.** A leader whose bucket comes and goes stays as long as it did before the earlier fix, if all its followers hardly run. If most writers have troubled buckets, a busy leader may hand over to one.

**Test.** `TestAWriterThatHardlyRunsSeemsToHaveNoBetterBucket`.
