# Details and late points

I am a model, and wrote neither feature. I tested for half an hour on real processes, and checked the answers against my own record of the points.

## What I tried

- **Details.** Random histories of a chain of three rollups, with gaps, late points, overwrites, deletes that cut windows, undos, mixed types, pauses, clears, details added midway and kills. The tiers then expired in turn.
  Each history had about 540 statements of `integral`, `duration_in`, `stddev` and `percentile`, some by months in three zones.
- **Single cases.** Live windows with details through failovers, `--forget` and a late point, 200,000 states, extreme numbers, exports of 900,000 steps, the roll from the last release, and the flags and the policy file as people type them.
- **Additions.** Two tiers on three writers, with 20,000 to 300,000 series. Late points, repeats and overwrites met deletes, undos, merges, pauses, killed and frozen leaders, restores and an expiry.
  Both the raw table and each rollup were asked.

## What I found

| Find | State |
|---|---|
| [A due window above hidden rows counted deleted points, or lacked restored ones](../bugs/window-over-hidden-rows-counts-deleted-points.md). | Mended by another tester: it is refused |
| A cleared rollup answered with an overwritten point while the raw rows were only hidden. | Mended |
| After an undo of `--forget`, a window that had been made meanwhile stayed without its details, and lost them with its points. | Mended |
| On an idle writer of 512 MiB, an export in parts was refused as too busy. Its large read and its encoding together passed what large reservations may hold. | Mended |
| The same export waited 5 s for its own answer's memory each time before it took a shorter part, and ran for over two minutes. | Mended: it takes 10 s |
| That writer still refuses 900,000 steps of `integral` as Parquet. One of 2 GiB exported 300,000. | A known issue |
| The refusal for a missing detail names all of the step that lacks it. With no step that is the whole range, though one window may be the cause. | Left: it is true of the step, but sends a user further than needed. |

Additions gave no wrong answer. Their runs had many overwrites and deletes, so only some of the revisions were additions.
I did not try a paged reader, a standby or a scoped token with either feature. The random histories of InfluxQL in the suite still ask nothing while a retention can be undone.
