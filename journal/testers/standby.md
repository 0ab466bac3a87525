# A test of the standby

The tester is a model that wrote none of this. It worked from the manual, on real processes with two bucket servers, and checked each run against its own record.

## What was tried

Three writers and a compactor took points into two tables with three rollups, and a seventh of the writes were late. Beside that ran hidden deletes, erasures and undos.
One or two mirrors were killed at random, writers crashed, and the lead moved. In some runs the mirror was 80 ms from the cluster's bucket, the new nodes started early, or a first promotion was killed.
The load was small: no run had over 40,000 points.

| How the run ended, at a random instant | Runs |
|---|---|
| `--lose-the-rest`, with the first region killed or running on unfenced | 65 |
| A planned move under load | 17 |
| Every node was killed, and the bucket still answered | 5 |
| `--lose-the-rest` under a retention of 12 s, with one table | 5 |

Each run of the first three kinds compared every raw point, and every window of every rollup, with the record. The promoted cluster had each write, delete and undo up to the index that the promotion named, and none from after it.
No move lost a confirmed point. No rollup was called whole over a lost point, other than a late one, of which the manual warns.
The run then wrote the lost points again, undid up to two hidden deletes, ran the printed commands, and compared again. DuckDB read every Parquet object of the standby for 27 deletes that were called erased, and found none of their rows.
Four more runs are not counted, since the tester's own script failed in them.

These were tried once each, and lost nothing:

- The commands that `keelson dev --standby` prints.
- Mistyped prefixes and endpoints, swapped buckets, a copy inside the standby, and a promotion of the wrong bucket or a second time.
- An old bucket that hangs or has been emptied, two standbys, a restore of the cluster, and a move back to the first region.
- Two stores with different keys, and `audit --mend` across them.
- A copy of a cluster of the last release, and a move with an adopted file of 10 MB.

The shipped policies, the unit and the manifest were not tried.

## What was found and mended

| Find | Fix |
|---|---|
| After the loss of the region, a mirror outlived the promotion for as long as the old bucket stayed away. Each round failed before it could run into the fence. | It reads the standby's claim after each round that fails. If the old bucket hangs, a round takes up to 2 minutes to fail. |
| The first fix redrew the simulator's runs, and in seed 244 a promotion then took too long. The archive was trimmed so fast that it kept leaping, and it did not see that a mirror had long since caught up. | It fences the old archive once the standby's chain has caught up, whoever wrote that. |
| `keelson dev` said that a turbine was erased, and had only hidden it for three days. | The sample erases it. |
| `keelson audit` advised only `drop-file`, though the standby had the object. | It names `--mend` first. |
| A copy that was refused said that it would go on if it was run again. | It no longer says so. |

## What stays

- After `--lose-the-rest`, an earlier drop cannot be undone, even of a table with no rollup. That is the rule of a restore that goes back, and the runbook now says so. `keelson history` still shows the end of its window.
- Writers that start before the mirror has written anything, or on a mistyped prefix, begin an empty cluster and are ready. The mirror and the promotion then refuse that place. The runbook said that early nodes wait, and now says from when they do.
- The old nodes of a move say that a restore has ended their cluster, and that they wait to join it. They never will.
