# A reader left the balancer to its own former process

**Found** by the simulator, in seed 114, during a run of the whole CI.

**How it showed.** The only reader restarted with no bucket, and turned unready since "other readers can" use it.

**Cause.** A restart gives a new id, and the old one stays a member for 3 s. Its last report, that it could read the bucket, was still counted.

**Fix.** The census counts only the last heard of each name.

**Test.** `TestOnlyTheLatestReaderOfANameIsInTheCensus`.
