# A test of the promises, with the undo window and a standby

The tester is a model that wrote none of this. It used the [recorder](promises-and-fence.md) that shares no code with Keelson, on real processes on a crowded machine, and first brought its rules up to the manual.

## The recorder

Its port to certificates had a fault: a change that a reader sent on to a writer never arrived. That is mended. It now also judges these:

- The undo window and `--erase`: nothing is removed before an order is final, nothing final is undone, and no answer counts the rows of a delete that is called `hidden`.
- `stddev` and `integral` through rollups, late points that are added to windows, exports as CSV, and scoped tokens.
- A standby whose mirror is paused and killed, and its promotion, with and without the old bucket.
- `no_sync`, with a restore that loses such writes.

Each new rule caught a fault that was planted in a record.

## The runs

There were 20, each with 1 to 3 minutes of load. They had ordinary faults, harsh ones, lost zones, changes of the voters and of the credentials, two restores, four promotions, and one roll from b27aac5c.
All had undos, but for the first. Only two saw additions, 28 in all. No confirmed point or order was lost, apart from what `no_sync` and `--lose-the-rest` give up.

| Find | State |
|---|---|
| [InfluxQL counted deleted points, and lacked undone ones](../bugs/window-over-hidden-rows-counts-deleted-points.md), while a window was due from rows that retention had only hidden. | Fixed by a refusal. One run with no faults gave 6 wrong answers before the fix, and the same seed gave none after it. b27aac5c hides no rows in this way. |
| The `vouch` commands that a restore printed succeeded, and left frozen windows not whole, since they named only a part of each. | Fixed where the source is past its retention at the restore. A window that freezes later, or that was in doubt already, must still be named by hand. |
| On a node that was cut off, `keelson standby` would have said that a standby was at most 3 s behind, when it lacked what was confirmed 10 s before. | The commands now add the node's staleness. The API's `lag` and the metric do not. |
| The manual said that a `count` never gets a shorter range. Beside a `stddev` it lacks the same early steps. Each step was exact. | The manual now says so. |
| A writer that lost its disk, and asked to join just after its removal, voted again as a new member. | That is how a writer is added, and the manual now warns of it. |

## Flags that were no bugs

| Flag | Why |
|---|---|
| The archive has a hole. | The recorder read the names under `log/tails/` as numbers of segments. Its old rule broke twice on a record in which three writers had left tails, and the mended one held on the same record. |
| It has a hole during a promotion. | That was the fence which [a promotion puts ahead](../../docs/internals/mirror.md) of a busy chain. It was deleted within a second. |
| A removed delete is still pending on files. | It was `hidden`. |
| Raw rows are missing. | The answer's warning stated a later start, and only expired time was left out. |
| A row past `wholeUntil` lacked points after an undo. | It had yet to be made again, as the manual says. |
| A rollup took 16 s. | Each sync took 1.3 s, on links with a round trip of 0.5 s. |

## Not settled, and not tried

- Readers often followed a writer of another zone for some seconds, with no fault. They may have left one that the crowded machine had slowed, but that was not shown.
- In two runs the standby was 20 to 30 s behind after its mirror had been killed. The status showed that. In one the mirror was copying for most of that time, and in the other the clients' files had no objects.
- The first 13 runs missed the wrong answers. Each chain had several rollups, which mostly turned them into refusals, and no query was aimed at the moment after a delete.
- It did not try wrong clocks, paged readers, outages of minutes, `percentile`, `duration_in` or Parquet.
