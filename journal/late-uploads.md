# Uploads that arrive late

**The problem.** Only an object at a key makes the bucket refuse an upload. A request that seems lost is sent again, and the first may arrive after the object has been deleted. Erased rows are then in the bucket again.
The first fix sealed such a key after its delete. It had [two holes](bugs/late-copies-that-no-seal-stops.md): a late DELETE removed the seal, for which a pause of 2 s was enough, and a write's own files had no seal at all.

## Jobs: one request to a key

The root is that one key had two jobs: to hold rows, which must be deleted, and to stop a request, for which it must stay. Each further request now reserves a key of its own through the log, so every key has one of the two.

| Option | Outcome |
|---|---|
| Reserve spare keys with the job | Not built. An upload can take over 20 requests, and a takeover would have to seal every spare of every job. |
| Swap the object for a seal, and never delete such a key | Tried earlier. It needs the bounded list of such keys, and is a second way to destroy data. |
| Reserve a key when it is needed, and seal the losers before the landing | Built first, and passed 300 seeds. It adds one round trip to the bucket to every job that had a slow upload, which is most jobs of 64 stripes. A seal that failed also cost the finished work. |
| The same, but land first, and leave the losers to a void job | **Chosen.** The landing waits for no seal. Takeovers, the settling of strays and the wait of an erasure already handle open jobs, so none of them changed. |

**A wrong guess.** A leader of which nine requests in ten were refused had four keys to seal for each failed upload, and recorded the failure only afterwards. A rollup was then due for up to 17.5 s in 32 seeds, where it had been 13.7 s.
The first cure used a key again once the store itself had answered its request with `SlowDown`. The simulator refuted that in seed 39: the refused request had been stored after all, and the answer to its repeat was lost, so one key had both rows and a request on its way.
A read before each such repeat would be safe, but adds a round trip to every throttled upload. So each repeat takes a new key, and a job that fails with copies says so before it seals them. The longest wait is now 8.8 s.

**What it costs.** Each copy or repeat of a job's upload takes one entry of the log before it is sent, and one seal afterwards. The old design paid that seal too, at the delete.
A job can no longer repeat an upload while the log has no majority, but it could not land then either.

**A race that the design opens.** A compactor can reserve a key after the leader has sealed its claim's keys, and before the claim is closed. So an end says how many keys its sender sealed, and is refused if there are more.

Seed 575 of the restores found another. An upload was answered while its copy's key was being reserved, the job landed, and only then was the copy handed to the bucket's client, with a context that had ended. A copy now looks at its context after it has recorded its key.

**The check.** The simulator takes each upload that the bucket has not stored for one that is still on its way. No DELETE may name its key, and no job may end and leave that key free.
The old design broke that in its first seed, though its seal usually followed in time. Two planted bugs keep it honest: copies that share a key, and a landing that leaves no remainder.

**At level 6** copies still share a key. The seal after a delete was first removed there too, which left a cluster with a short grace less protected than under the last release. It is back, with the hole that the release has, and also serves the keys that were noted before the raise.
Two ways to close that hole at level 6 were weighed. To send no copies would fail most jobs on a throttled store. To keep such an object for 15 minutes would stop all collection for that long after any takeover, since tombstones go in order.

## Writes: signatures that expire

A write's files are not in the log when they are uploaded, and a writer that dies leaves nobody to seal them. But S3 refuses a signature that is over 15 minutes old. With right clocks, that already stopped a request that the network had held for the default grace. Two ways were left.

| Way | Fix |
|---|---|
| A paused writer wakes, and signs a copy, or the first request, afresh. | Every request is signed for the time at which its write arrived. |
| A clock that is up to 15 minutes fast is accepted, and its signatures live that much longer. | An upload is never signed ahead of the store's `Date`. |

**The first plan was a default grace of 35 minutes,** which outlasts the fastest clock that a store accepts. It was not built, because of its price. At 10,000 removals a second it keeps 21 million tombstones in place of 9, of the 32 million that fit, and every erasure takes 20 minutes longer.
Signing by the `Date` costs nothing, and the grace is already counted against that clock. A `Date` that is over 15 minutes behind an accepted signature is a gateway's, and is ignored.

**Shorter lives were not built.** A signature could be dated back to expire with any grace. But a slow upload's repeat would then fail, and so would every upload to a store that allows less than S3 does.

**What is left.** A grace of under 15 minutes, a store whose signatures do not expire, which the check at the start reports, and a body that trickles for longer than the grace once the store has accepted its headers.
If a node's wall clock jumps ahead by over 15 minutes, it takes the jump for a suspension, so the uploads that are under way at that moment fail, and their clients send them again.
