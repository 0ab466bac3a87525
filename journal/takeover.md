# The takeover

The target: after a change of leader, due maintenance lands within four round trips to the bucket.

Done in the designed order, a rollup that was interrupted needs seven or more: read the head, swap it, seal, gate the new
job, read the inputs (two or more), upload. That order was counted and not built. Three things overlap instead:

1. **Seal while reading the head.** Once the new leader has committed an entry, an old job cannot land, whatever the head
   says. A rolled-back leader that seals does no harm either: at worst it fails another history's job. The *swap* does wait
   for every seal: see below.
2. **The first gate is the takeover's swap.** If nothing is due within 20 ms, an empty intent takes the head.
3. **Read the inputs during the gate**, since an executor cannot write.

Measured in fake time, with a 40 ms bucket, a log that commits at once and an executor that reads in one round trip
(`TestATakeoverTakesFewRoundTrips`):

| | A delete | The interrupted rollup |
|---|---|---|
| As first written, one run | 80 ms | 160 ms |
| The same code, another run | 120 ms | 120 ms |
| With a 3 ms wait before the first swap | 83 ms | 123 ms |
| With the swap waiting for the seals | 83 ms | 123 ms |

The first version was a race: whichever intent committed first took the swap alone, and the other waited for a second one.
With a real log, the interrupted rollup needs one more commit than the delete, to close its old job, and may still miss the
first swap. That makes four round trips. An executor that needs more than two to read adds the rest.

On real processes (`keelson bench crash freeze transfer --realistic --trials 6`: 3 writers, a bucket of 40 ms median and
300 ms p99, a 5 ms fsync, a busy machine), the median delete landed 120, 181 and 154 ms after the save gap ended. Four
median round trips are 160 ms, so the freeze missed by 21 ms. The two commits of a job count too.

**The swap waits for the seals.** At first nothing waited for them, on the argument that an old job cannot land anyway.
True, but with a seal slower than a read and a swap, the bucket took an old term's upload while the new term was in the
head. The Spin model had that order and no assertion against it; `SWAP_BEFORE_SEALS` now breaks `oldTermsCannotWrite`.
Waiting costs no round trip, since the seals still overlap the read: a delete takes two and the interrupted rollup three.
It does cost the slowest seal instead of the read; the figures on real processes above are from before the change.

The price is that a key which no writer may seal stops all maintenance at the next takeover, and not only its own window.
So the seal is tried again every second, whatever its job's back-off, and the job is named with the key. Gating the other
jobs meanwhile was rejected: any gate puts the term into the head.

Not built: recording the head's ETag in the log, so that a successor could swap without reading. It saves one round trip
only if the old leader's last gate was followed by a landing, which is least likely when it was busy.

**No polling.** Whether work is due depends on the state alone, because the clock is replicated. The planner wakes on each
new state, at most about once a millisecond, and reads no files; each kind of work on each table has a lane of its own.

**A hanging bucket.** A call on the head gets 750 ms before it counts as failed. A fixed limit would stop
maintenance for good on a bucket that is slow for everyone, so it doubles with each call that outlasts it
(`TestASlowBucketStillWorks`, at 5 s a call). A job whose gate fails is not blamed and so not parked, and a new term retries
parked work at once, since the fault may have been its predecessor's.
