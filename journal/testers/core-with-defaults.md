# The core at 8fd7eef8, under load and faults

The tester is a model. It had an hour and three crowded cores. The undo window and the grace were the defaults, but for one walk with a window of 12 s.

## Finds

Each repeated on the unchanged program, passes with its control, and is in ad291e16 too. None destroys data.

| Case | Class | What happens |
|---|---|---|
| `finer-rollup-without-a-detail-blocks-the-one-that-has-it` | PROMISE, plain use | A daily rollup keeps integrals, states and percentiles, and a minute rollup beside it does not. Once raw points expire, 15 of 15 such queries are refused, with a false reason. The planner has two faults. |
| `retention-on-a-dropped-rollup-hides-a-window-early` | WRONG, minor | A dropped rollup's name gets a retention, and the drop is undone. The cutoff's day is called whole, and InfluxQL counts 0 of its 22 points. |
| `merge-of-hidden-expired-files-stays-failing` | STATUS, minor | A failed merge stays listed if its files expire but are only hidden. It is a gap in K20's fix. |

## What held

- **A new walk** (`tools/walk.py`) mixes late points, overwrites, deletes, erasures, drops, reopens, retentions, changes of rollups and undos on three or four tiers. Each sum names its points.
  About 1,270 families had 45,700 checks. Some runs added kills and pauses, writes that race orders, times around 1970, or batches of 40,000 series. The second find was the only wrong answer, and the model excused it afterwards.
  One more alarm was the model's own, after a widened delete.
- A build with tiny thresholds for folds, additions and merges gave no wrong value in 113 families. One tier was 26 s late behind my overloaded proxy.
- **Seven recorded runs** of the earlier checker, with three to five writers at first, had power cuts, old disks, changes of members, held uploads, a restore and the brief's three failures at once. No confirmed change was lost, and no value was wrong. One rule on copies was ported to level 8.
- **Size:** 14,000 series, 8,000 hidden deletes, undos of 1,024 at once, 500 erasures and a crash of all nodes left every tier exact.
- **An idle cluster** saved a write within 1 s of each of six faults, or of the return of a sound majority.

## Planted bugs

The walk caught a build whose undo makes no window again, in 1 of 11 families. Of 97 plants in one record, 50 were caught, 42 had no place, and **5 were missed**.
Two of those concern a restore and tokens, which that run lacked. The others (a delete with no effect, an archive that is behind, a critical zone) were not traced.

## Broken rules that were not traced

- Rollups paused for 12.3 and 15.5 s on disks of 1.3 to 2 s, and for 12.9 s under held uploads.
- A bare majority with no bucket broke the rules on saves, the leader's plain reads and a dry run, as the manual seems to allow. One listing was refused on slow disks, and one early change got an unknown outcome.
- After a restore of 67,000 files, six writers saved nothing for 13.7 s. One snapshot ended "within the manifest", and was fetched again.

## Leads

- A top tier with a shorter retention than those below again never became whole.
- Not tried: full disks, wrong clocks, TLS, standbys, erasure from the bucket at the default grace, and a real 72 hours.
