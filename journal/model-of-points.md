# The model of points

The second release went wrong in silence in some thirty ways, with every test green. Its tests asked whether jobs ran and landed once.
None asked whether a saved point was in the answer. [Package meaning](../internal/lab/history/meaning) asks only that, and
[package history](../internal/lab/history) plays random histories against it. [Testing](../docs/internals/testing.md#the-model-of-points) has the commands.

## Choices

**Duties, not a second implementation.** A model that froze and dirtied windows as the product does would share its mistakes, and could not
follow a job that lands at any time. This one gives each point a duty in each table: owed, forgone, excused, outdated, free or barred. It is told which orders
were accepted, and looks at every table after every step. Expiry is observed, not predicted: a point *may* go once it is past the cutoff, and
must have gone once the cluster has settled. Its first draft was written before level 3's code. It was then fitted to that code where the design is silent,
chiefly in that a cleared rollup with no rows may be forgotten. So it is less independent there.

**A refusal is allowed, but not everywhere.** A product that refuses all would pass. So a write or a delete must be taken wherever no retention
or loss has ever been near. That is how it sees one bad line losing its batch.

**Each point is a power of two.** Within each 12 s, which every window divides, a row's sum then names the very points that it counts. A count that
differs from the sum's bits is a point counted twice. Comparing totals would need the exact set, which the model rightly does not know.

**Fake time, real code, no Raft.** The server, the engine, the leader and a compactor run in a `testing/synctest` bubble, over pipes, on a log that commits at once.
A history takes about 0.5 s of a core. The simulator's runtime would replay exactly, but the engine and `net/http` are outside its seams.
So a seed fixes the steps and not the goroutines. The failures that were replayed all came back, one of them 12 times in 12. Shrinking leaves
sleeps that only move the clock.

**Steps are text,** so a failure pastes into `testdata/` as its own regression test.

## Does it find bugs?

Against the second release's rules and engine (e8ef0fb, with the harness adapted), 15 short histories each fail as they should: late points, a backfill,
a widened rollup, a second rollup, a mixed table, a restore that rewrites, three lost deletes, starved deletes, a row that expires early, both faults of the
clock, an abandoned write and a bad line. Level 2 on today's build shows only four of them, since the new API and scheduler keep clear of the rest.

`plants_test.go` puts 35 bugs into today's code. Random histories found 32 within 400 seeds, and 30 of those within 50. The slowest were a rewrite whose output
has seen every delete (396) and a delete that cuts a frozen window (153). One plant, the backup that holds nothing, is made by asking for no hold.

Three were missed. A thaw that looks only at its own table needed a new check, that a row which is made again is whole; seed 317 then found it. Clearing
before a cut window has landed needed a draw that aims at it; seed 369. The third, a raise that forgets a cleared rollup's frozen windows, showed a hole in the player: it named
the target in each pause and clear, which old levels refuse, and a refusal is allowed. So no history had ever cleared a rollup before a raise. Now `raise-under-a-cleared-rollup` catches that
plant, and the first 124 histories with the hole closed found the last two faults below. The seeds are those of the day, and only six plants were run again after the draws changed.

## What it found in level 3, before release

| Fault | History in `testdata/` |
|---|---|
| `wholeUntil` passed a point before a rollup's start, if that was still on its way to the source | `whole-before-its-start` |
| A new rollup made a row from a half-expired window, and called it whole | `new-rollup-of-a-half-expired-window` |
| A delete was called erased while an upload that was never committed held its rows | `erased-while-an-orphan-holds-it` |
| The same, for the objects of a history that a restore had lost | `erased-while-a-lost-history-holds-it` |
| The same, when the clocks were behind, or had been ahead | `erased-by-clocks-that-are-behind`, `erased-after-clocks-that-were-ahead` |
| After a loss, only the lowest tier was said to keep a deleted point | |
| After a raise, a rollup that had been cleared lacked later points, and was called whole | |
| After a raise, a delete did not pass through a cleared and empty middle tier | |

No history lost a raw point or shrank a rollup. All but the last two were claims that were too strong, and four came from the one check that reads the bucket
itself. The first 1,600 histories, without that check, found only the first row: a clean search says little about what the model does not ask.

## Excuses that came with level 4

A second reader found that the fixes had loosened the model. Each excuse now allows what the guides do, and no more.

| It allowed | It now allows |
|---|---|
| Anything of level 3's rollups | What the third release's model did. That release's own draws and histories run at level 3 again, and are then raised. |
| At a raise from level 3, any missing point or refusal near an expiry or a drop | A window that is not whole, if it is older than its chain's last setting and a retention came before that. |
| After a raise from level 2, a deleted or overwritten point in a whole window | That point only where the window is not whole. |
| Any window between expired rows not to be whole | Only one that its own retention has reached too. |
| A minute of doubt before a restored backup | The rollups' delay, and the lag of the backup's destructive time. |
| Any doubt of the past after an old level's restore | The same: the guide says so, and that level does not record when it was. |
| After a repeated drop, the loss of any series ever deleted near a window | Only that of a delete which cut the window, until it is next whole. |
| After a delete below a rollup, anything in any table | The points must go from the tables below, and may go only from the other rollups that the report names. |
| No check of a tier above an empty cleared one | No check only if that one may have been forgotten before the tier was set. The check of reborn rows is back. |

That found [one loss](bugs/repeated-drop-widens-too-much.md).

## The third release's faults, put back

Of its 17 faults in rollups and guards, the model at first had no plant for seven. Four needed a new rule: a guard counts every point that is past the retention; no reopen is taken under a tier that
would drop the load; a cleared rollup keeps what an old delete of all series spared; and no window that has yet to end is closed to writes.

Thirteen plants now stand for 16 of the 17, and each was found: seven by random histories within 120 seeds, and six by a history in `testdata/`. The last, a delete by tag through a reader with another
executor, needs two nodes, and has [tests of its own](bugs/tagged-delete-through-a-stock-reader.md).

## Wrong guesses

- One `wholeUntil` a table was not enough. It stops at the first window that lacks points for good, and then nothing later is judged. The player asks again beyond each.
- Three of the short histories passed on the code whose bug they were meant to show. Two were rewritten. The third, a wide file that outstays its retention, was
  dropped: settling waits up to three minutes, which is longer than any file here is wide.
- Two stalls are by design, and `ListJobs` shows both. A parked job waits after its cause has gone, and destructive time lags after an old backup is restored.
  The player does what an operator would: it retries the job, and confirms the clock.

## A false alarm

A point was written after a backup, expired, and was then deleted from its rollup. After a restore the model wanted the empty window not to be called whole. It had noted the lost point only in the raw table,
so the repeated delete found nothing to take from the rollup. It now notes the point in each rollup from which the lost history had deleted it, and in no other. The history is `restore-repeats-a-delete-of-a-lost-point.txt`.

## Out of its reach

Limits of size and memory, types other than floats, the bucket's manners, checkpoints, watches, when a guard asks, and the sweep's ownership. Each has tests of its own.
