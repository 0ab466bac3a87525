# Suspicions that proved to be no bug

**An answer took 4.4 s in a bare majority with a failing bucket.** In the simulator, with a bucket that is down, hangs or throttles, no refusal took over 1.51 s. A change that was appended before a bucket was seen to hang
gets "unknown" after up to 4.3 s, and so may one that is appended while a bucket fails nine calls in ten. Such a change [cannot be refused](no-fix.md#a-change-that-was-sent-just-as-the-majority-went-gets-unknown).

**Rollups paused for 17 to 28 s, with syncs of 1.4 to 2.8 s and a failed leader.** A rollup is two commits, and each waits for the sync under way and for its own. In the simulator, with syncs of 2.1 s,
that is 11 to 13 s with no fault, and up to 17 s with a failover, during which changes were saved within 8.5 s. The 28 s were not seen.

**A bare majority wrote the ledger eight times a second.** The pace is five a second, and 20 more in each new term, so seven terms in 45 s come to eight. `TestOnlyNewTermsAddToTheLedgersPace` holds that bound.

**A point in each of 100,000 tables is not rolled up.** With one writer and its bucket on three cores, writing the points took 192 s, and 3 s later all of 200 sampled tables were rolled up.
The rollups kept pace with the writes. Setting the 100,000 policies had taken 211 s before that.

**A backfill or a slow rollup starves other tables.** Beside 55 s of backfill at full rate over 400 hours, another table's late points were rolled up within 1.9 s, and the backfill's own rollup landed jobs between any two looks.
With each read of one table delayed by 8 s, the other waited 0.2 s at most. A lane's jobs hold half of the pool at most, so it takes several slow tables to fill it. The pause of 45 s was not seen again, on one writer.

**Tables with 30,000 field names draw mostly 429s.** With a writer, a compactor, the bucket and three clients on two cores, 12 to 18% of such writes got 429, and rollups went on.
Each said that the writer was overloaded, which is the shedding that keeps consensus running on busy cores. A backfill of two fields drew 34% in one run.

**Retention's clock was 78 s behind after outages.** It makes up an outage by one second each second, so outages that follow closely add up. On processes, four of 15 s left it 57 s behind, and a minute later it had caught up by itself.

**A fold takes a client's swap for a merge, since both can set `AsOf`.** A client's change cannot both remove a file and have one: `Change.Validate` refuses that, the log does not encode a file's own `AsOf`, and each change of a batch is its own entry.
`isCopy` is asked only about an entry that removes files. `TestValidateNamesTheCause` holds the rule.

**Rollups paused for 18 s while all clocks were wrong.** Rollups fall due by the cluster's time. If the store's clock is set back along with the writers', that time goes back too, since it looks just like
clocks that were fast and have been put right. In the simulator, setting all back by 20 s costs that long and no more (`TestClocksThatAreSetBackWithTheBucketsCostOnlyThatTime`). With the store's clock right, the longest pause was 2.5 s.
The first run was not kept, so this explains it and does not prove it.

**A failover took 12.2 s, with syncs of 0.9 s and a round trip of 1.2 s.** That was seen once, and does not reproduce since [split votes and lagging logs were mended](bugs/failover-among-slow-disks.md).
With the leader crashed or frozen, and a follower too, the worst of 120 seeds takes 8.1 s. Six runs on real processes took 7.3 to 7.9 s.

**A reopen hides the points that a cleared rollup still has.** It does: after a reopen of the middle of three expired hours, InfluxQL on the raw table counts 60, 0 and 60, and the cleared hourly rollup 60 in each.
That answer is right, and the manual was wrong. A reopen says that the range is to count only what the table holds, so that it can be loaded again. To read the cleared rollup there would mix the old points with their corrections, and
to refuse would refuse the reloaded range for as long as that rollup lasts. The manual now says that a reopen gives those points up.

**The undo's check of freed originals misses a delete that named a rollup.** It did go by the delete's own table, but a tester (a model) could bring no erased row back that way, since the adoption refuses first. It now goes by [the delete's record](delete-records.md).

**A lone `min` of an expired table named another series with the same value.** A window does not record when its minimum was reached, so two series with that value in one window tie, and the answer warns of its time. This was decided by reading.

**A restore left out the outputs of a delete that had just finished.** The delete's order waits for the archive, and its job does not. So the restored state has the delete as pending: its rows stay hidden, and the job runs again
(`TestADeleteWhoseJobWasNotArchivedStaysInForce`). The outputs held no point that their inputs lack. To name them as unaccounted is too cautious, and happens only if no writer's log survives.

**`audit` calls a held original cut short once a smaller upload has taken its key.** The inventory knows an original by its key and its ETag, so it takes the new upload for another object, and asks for the held version
(`TestASmallerUploadAtAHeldOriginalsKeyIsNoDamage`).

**An `adopt` that ran across a power cut called a file "adopted before" that it had saved itself.** It does, and no row is lost or doubled. A writer saves a batch before it reports it, so a retry after a lost report finds the batch
in the table, as a second run would (`TestAnAdoptionWhoseReportIsLostHasEachRowOnce`). Only the summary's split between new and earlier files is off.
