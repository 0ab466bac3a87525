# A second test of the standby

The tester is a model that wrote none of this. It tested commit `65b26e002217`, after the mirror and the promotion had been changed since [the first test](standby.md).
It worked from the manual, on real processes with two bucket servers, and checked each run against its own record.

## What was tried

Three writers and a compactor took points into two tables, with a chain of three rollups and one of two. Four clients wrote at once. About 15% of the writes were late, 15% overwrote points, and 30% had `no_sync`.
Beside that ran hidden deletes, erasures and undos. One or two mirrors ran, and 218 mirrors and 125 writers were killed at random. Two runs in three were drawn to have a delete grace of 2 or 5 s. In 34 runs the new nodes started early.
The load was small, on crowded cores: no promoted cluster had over 12,100 points. So no time was judged.

| The region was lost at a random instant, and promoted with `--lose-the-rest` | Runs |
|---|---|
| Its nodes and its bucket were killed | 27 |
| The same, and a first promotion was killed midway (one had finished by then) | 13 |
| It ran on unfenced | 15 |
| Only its bucket was killed | 9 |
| Its bucket was killed in the middle of a planned move, which then failed | 9 |
| **Losses** | **73** |

| A planned move at a random instant | Runs |
|---|---|
| Under load | 6 |
| With no mirror for up to 4 s before | 4 |
| A first promotion was killed midway | 10 |
| Two promotions ran at once, and exactly one succeeded | 9 |
| Every node was killed, and the bucket still answered | 10 |
| The standby's server was killed and restarted within 0.7 s of the promotion's first report, and the promotion succeeded | 12 |
| The old bucket was killed, too late to stop the move | 1 |
| **Moves** | **52** |

**No run differed from the record.** Each compared every raw point, and the count, sum, least and greatest value of every window of every rollup. In all, that was 525,939 points and 86,845 windows, after 744 hidden deletes, 325 erasures and 199 undos.

- The promoted cluster had each write, delete and undo up to the index that the promotion named, and none from after it. In 60 losses, confirmed changes came after it.
- The answer to a write names no index, so the record bounds it by linearizable reads before and after. At most four changes of a run were thus in doubt, or unanswered. Each had to be there whole or not at all.
- No move lost a confirmed change.
- Every window that was called whole was right. After a loss, none was called whole past the promotion's time before the printed commands were run.
- Each run then wrote the lost points again, undid up to four hidden deletes, compared again, and passed `keelson audit`.

The comparison caught three planted differences: one value that was raised by 1 in the promoted cluster, one that was raised in the record of the rollups alone, and an index that was 40 too high.
Not counted are five trial runs, which passed, and seven that the tester stopped because it had started too many at once. In one of those, the starved mirrors took 85 s to make a first copy under a grace of 2 s.

These were tried once or twice each, and were right:

- A standby was removed and added again while its mirror was dead or frozen, under the same name, another name, or at another place. No delete was called erased until the mirror was back, and a move then lost nothing.
  In two such runs the standby's Parquet objects were searched for the erased tags, which were there before and gone after.
- The lag was read in the status and the metric, on each writer and a reader, just after a freeze, while all other writers were frozen, and after they woke. None of the 12 readings understated it.
  A reader that restarted with no writer to reach said that it could not tell.

Retention, adopted files, a delay between the regions and SeaweedFS were not tried.

## What was found

Neither was mended when this was written.

| Find | Without its trigger |
|---|---|
| Remove a standby while its mirror runs, add the same place again, and promote it before a mirror has run. The promotion calls it `a copy`, `and no standby`, though the cluster lists it, with `no whole copy yet`. It succeeds with no `--lose-the-rest`, leaves the old cluster unfenced, and lacks the points since the removal. It does say that the original is left alone. 3 of 3 runs. | The move is fenced and whole if the mirror has run again, or was down during the removal. |
| Remove a standby while its mirror is down, and promote it. `--dry-run` and the first try say that a promotion fences the old bucket. That try fails, and says that it `is safe to run again` and that the place is now a copy (4 of 4 runs). The second try makes a second cluster, and fences nothing (2 of 2). | If the mirror saw the removal, the promotion says from the start that the place is a copy. |

Of two promotions at once, the loser twice gave advice that does not fit: to run it again, and once to add `--lose-the-rest`. Both messages also said that the standby had been promoted. The tester did not try to repeat that.
