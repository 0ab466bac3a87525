# A test of deletes

The tester is a model that wrote none of this. It worked from the manual, on real processes, for 25 minutes.

## What was tried

Each point's value was another power of two, so a window's sum showed exactly which points it counted.

- About 440 random histories on one writer, of 30 or 40 steps each. They mixed deletes on raw tables, chains and rollups beside each other, each `--cut-windows`, drops, cleared and paused rollups, reopens, undos, restores that go back and forward, copies, adoptions, expiry and late points. Every table, and InfluxQL on the raw one, was compared with the tester's record.
- Some began on b27aac5c or 13e2537 and were upgraded midway. Some used a table's name again for another rollup, and some slowed the bucket so that deletes stayed pending.
- In 58 of them the grace was 3 s, and DuckDB read the bucket's data objects for the points of each delete that was `erased`.
- Twelve runs on three writers took live and late points, about 45 deletes and a dozen undos each, while the leader was killed or paused. Three of them rolled from b27aac5c meanwhile.
- 1,300 deletes, which is more than a table may have pending, were repeated by copies and by two restores.

## What was found

No deleted point came back against the manual. The checks did catch a rollup of 13e2537 that missed reloaded points, so they can fail.
22 histories were spoiled by a bug in the tester's own proxy. Each other mismatch was a fault of its record, or one of these:

| Find | State |
|---|---|
| A delete cuts a window, which is made again, and the raw table is later dropped. A restore to before the delete then loses the series' other points in that window, which the old cluster had. | Fixed: [the restore refuses](../bugs/restore-widens-a-delete-unasked.md), unless the operator chooses. |
| A delete from below level 7 that named a rollup becomes `erased` while a rollup beside it has its points, or a restore has brought their raw rows back. It never took those rows, and the restore names them. | Open, and among [the known issues](../../docs/known-issues.md). No record shows whether the other table's rows still count those series. |
| A cleared rollup with no rows is forgotten, so a delete that names it reaches neither its former source nor the rollups beside it. | The manual now says so. The command warns that no row matches. |
| A copy repeats a delete on a later table of the same name, even one that is a rollup of another raw table. It lists that delete, and `--undo` leaves it out. | The manual now says so. The backup keeps the rows, so another copy can have them. |

Deletes by shard, buckets with versions, and restores by the old programs were not tried.
