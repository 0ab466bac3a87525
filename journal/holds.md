# Holding a backup's objects

A backup is a catalog, and names objects that the cluster deletes 15 minutes after it has compacted them. So it decayed at once: one from
before a merge restored 0 of 40 points and exited with 0, and it was the documented way back from an upgrade.

## Options

| | Cost at the customer's size | Verdict |
|---|---|---|
| Copy the objects into the backup | 400 TB | No. |
| Let the restore find the merged object | Needs the executor, and every generation of merges | Does nothing for rows that expired or were deleted. |
| A grace of 7 days, or stop the queue of tombstones at the backup | 300 tombstones a second are 180 million in a week, against a limit of 32 million | It would also keep every file that was born and merged after the backup, and every erased row. |
| Record each hold's keys | 10 million keys for each backup, in every node | Pays for files that mostly stay live. |
| Mark a tombstone with the holds that it falls under | Nothing until a file of the backup dies; then 39 bytes | Chosen. |

These were ruled out by the arithmetic, and not built.

A file that was added at index *a* and dies now was live for every hold from *a* up to the newest. So two numbers on its tombstone name all of its holds, and a
tombstone that falls under none has the bytes it always had. A collection that reaches a marked one moves it to the queue of the hold that lasts longest. When that
ends, its queue is collected by the same rule. No entry ever moves a whole queue, and a release needs no bookkeeping. Undo can use the same: its hold is one on the state before a delete.

## What was harder than it looked

**The hold is always later than its state.** A backup is a view, and the order that holds it is committed afterwards. Files that die between the two get no mark.
Placing an open-ended hold first and narrowing it would take two orders, and a crash between them would hold everything for a week. Instead the order
carries the view's next tombstone number, and the hold also covers the numbers from there to its own entry. A tombstone gets a new number when it moves, so it is marked then.

**A release during a collection.** The leader leaves a held key out of its DELETE, and the landing moves it. Released in between, it would be neither deleted nor moved, and an erasure
would be called complete. A collection judges holds by the time of its intent, and a release takes effect one nanosecond after the present, so both see the same.

**"The queue has passed it" was false.** A batch that the bucket refuses goes to the back under new numbers. `Collected` remembers where such a batch came from.

**A restore ends the history that holds.** Restoring Monday's backup forgot Tuesday's hold, and `release-sweep` then deleted Tuesday's objects. The restore copies
the holds of the newest checkpoint. Their indexes mean nothing in the new history, so they cover every key whose id is old enough, orphans too.

**The way back from an upgrade is taken at level 2**, whose log cannot hold. Having the finish hold everything would keep erased rows for a week on clusters that took no backup.
Such a backup leaves a note in the bucket, and the finish places its hold. The gap above is then minutes long, and works the same.

## Cost

| Holds | First version, 32,000 tombstones in one entry | Now, 4,096 |
|---|---|---|
| 1 | 21 ms | 4.6 ms |
| 7 | 29 ms | 4.8 ms |
| 256 | 202 ms | 12 ms |

`BenchmarkPassingToAHold`, on a busy machine. Passing to a hold costs the bucket nothing, so the first version filled the batch, and could have stalled
every replica for longer than a leader may be silent. The smaller batch is nearly all of the gain at 1 and 7 holds. Testing the key once and not for each hold halved the cost of a tombstone at 256.

## The test

A seeded test places holds on slightly old states, releases them, changes leaders and makes deletes fail. It demands that each backup is whole while it is held and that nothing is left after.
Five bugs were planted: no gap, no mark on a move, `Collected` without the requeue, a hold on every file, and a release at once. The hold tests caught the first four.
The last needed a test of its own, which freezes the leader in mid-collection.
