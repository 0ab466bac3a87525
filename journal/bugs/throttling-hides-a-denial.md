# A throttling of all writers hid that the leader was denied

**Found** by a developer (a model), who gave the simulator each fault of a leader under each hardship of the bucket.

**How it showed.** The bucket throttled three requests in ten, and denied the leader's uploads. A rollup was due for 7 to 12 s, though P4 has the leader hand over within 5.

**Cause.** Half of a follower's runs needed second attempts, and counted as failures. Against such a pass the leader had to fail some fifty runs before luck was ruled out.

**Fix.** A follower that is denied passes no trial. So a pass has no denials, and the leader's are also put to the same test by themselves, where fourteen are enough. The median of 100 seeds is now 4.3 s, and the worst 8.4.
The simulator's denials are now the error that a real store's are, so its seeds reach the code that closes a denied job with no seal.

| Tried | Why it was dropped |
|---|---|
| End an upload at its first 403 | On a slow bucket its copy is still under way, so the job is in doubt and stays open, which can stop all maintenance. |
| End it at a 403 once no copy is under way | A failure that comes sooner counts for less, so the handover on a slow bucket took 1.5 s longer. |
| Hand over after one round of denials | A store that denies every writer by chance would move the lead. |

**On real processes that did not hold.** A tester (a model) tried calls that also take time. The simulator's first test had left the latency out. `Match` needs 14 denials and got under two a round, since a run
tried its upload four times and reported one error, which might be a 503. It ran out of time, called the leader fit, and began again from zero.

**The second fix.** The test of significance is unchanged, and gets its runs sooner.

- In a rehearsal a denial ends the upload, on both sides, and the denials of the round that is thrown away count.
- A round that was slow is followed by a wider one: a run for each 40 ms, up to 12, in the memory of two large jobs. Quick rounds stay narrow, so a fault of a moment still fails few runs.
- A real upload's first denial is recorded at once. The followers had waited for its three other attempts, and four of the seals.

| Share throttled | A call takes up to | e50b777 | The first fix | Now |
|---|---|---|---|---|
| 0.15 | 0.1 s | | 10 s | 3.3 to 4.5 s |
| 0.3 | 0.1 s | 10 s | 13 to 15 s | 4.0 to 6.3 s |
| 0.5 | 0 | | 12 to 19 s | 5.5 to 7.6 s |
| 0.3 | 0.5 s | | 35 s to never | 8.0 to 11.5 s |

Those are from the fault's start, which is about a second before any work fails, on a machine with a load of 90. The same change ends lasting seed 930,009,976. There a leader that was throttled nine times in ten spent 10.5 s on one
match, against a pass that earlier trials had made poor.

**The third fix.** A job with over 5 MiB of inputs still had two runs a round, as had a checkpoint. Now *offers* fill the round: writes to the job's keys that cannot land, with no call to the executor.
They count only if all whole runs of their round succeeded, or if both kinds were denied. So they hide no other fault. Over 15 seeds the median fell from 12.2 to 5.6 s for a large rollup, and from 14.2 to 6.5 s for a checkpoint.
The worst were 7.4 and 14 s. A follower may now pass on four whole runs and four offers.

**Left.** In a bare majority the rollup can still be [over 10 s late](faults-of-the-lasting-seeds.md#a-faulty-leader-on-a-slow-bucket).

**Cost.** A trial may send 12 requests at once. A denial that the next attempt gets past now costs one entry and one warning.

**Tests.** `TestAThrottlingOfAllDoesNotHideThatTheLeaderIsDenied`, `TestADeniedLeaderGivesWayOnABucketThatIsThrottledAndSlow` (a median of 6 s, from 23) and `TestAPoorPassSoonOutdoesALeaderThatNeverGetsThrough`.
`TestALeaderThatIsDeniedALargeJobGivesWayOnAThrottledBucket` shows the third fix. `TestDenialsThatStrikeEveryWriterByChanceMoveNothing` and `TestAChanceFaultOfAllWritersMovesNothingForALargeJob` guard the lead.
