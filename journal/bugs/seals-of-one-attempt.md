# A failed job closed only if all of its keys were sealed in one attempt

**How it showed.** In the simulator, a quarter of the keys lie on a machine of the store that loses nine requests in ten. After other changes had redrawn the seeds, one rollup had not landed after 12 minutes.

**The cause.** Its upload had failed on three keys that all lay there. Each attempt to close the job sealed all three again, and failed unless all were answered. The trace shows two of them answered, 30 s apart, and forgotten. Meanwhile the window stayed with the open job, and `status` named it.

**The fix.** A worker remembers the keys that a failed attempt has shut. That seed now lands in under 4 minutes, and 23 others in 5 to 135 s.

**A takeover** had the same flaw, and now seals through the same function. No drawn run had shown it stuck, but `TestATakeoverKeepsTheSealsOfAFailedAttempt` does.
