# Scoped tokens, a second time

I am a model, and wrote none of this code. I tested it for about 20 minutes, on real processes with credentials, from the manual, the journal and the names of the RPCs.

No answer gave a name or a value of another farm. One kind gave the exact time of another farm's point, and that is mended. What still differs is in the manual's list of what a scope does not hide.

## What I found

Each of the first four repeats, and does not occur without its trigger. The first is mended, and the manual now states the second, third and fifth. The other two were open when I wrote this.

| Find | How it shows |
|---|---|
| A token with a `--tag` can find the exact time of another farm's last point in a file that they share, as after a merge. | One file has a string of `north` at T, and a point of `south` 1,234 s later. North's `SELECT mean(state) ... WHERE time >= X` is refused for its type up to that second, and is empty after it. The column types of an empty Parquet export differ too. |
| A delete of another farm refuses the token's statements, and the refusal names the windows that it cut. | The raw points must be hidden by a retention that is not final. It lasted for 3 of 176 polls, or for as long as the rollup was paused. |
| So does another farm's late point under a cleared rollup, once the raw points have expired. | The refusal names that point's window, and says that it may count deleted or overwritten points. The manual admitted only the windows in which points have expired. |
| The undo that `policy apply` prints may not take its changes back. | The file adds a rollup to a table with such hidden points. The undo was then refused whole in two short applies. In four longer ones it left the new rollup out, and did not say so. |
| A sender can learn that a rollup outside its scope exists, if that rollup's own name matches its `--table`. | Its line is refused with "holds rollups". The raw table is not named. |
| Lines outside a scope count in `keelson_points_total` under an empty `table`. | The manual does not say so. |

## What held

I gave one cluster only the farm `north`, and its twin other farms and tables too. I compared the status, headers and body of 8,089 answers, from about 560 forms of statement, in JSON, chunks, both kinds of CSV and Parquet.
The other farms had their own fields, types, tags, times, databases and deletes, and fields with the names of north's tags. In about a third of the comparisons, an unscoped token and south's had asked first.
I compared raw points, rollups with details, expired points, deletes with `keep` and `widen`, a new reader, and exports beside a large other farm. I sorted the differences by their messages, and read examples of the commonest kinds.

| Answers that differed | Why |
|---|---|
| 482 | The second and third finds |
| 55 | The first find |
| 52 | A refusal named the windows in which any farm's points had expired, as the manual says. |
| 12 | My own writes, which only one cluster had taken |
| 1 | The last digit of a `stddev` |

- Four scoped tokens called every RPC, `/metrics` and the status page on a writer, a reader and a compactor. All 696 calls got 403.
- Of 160 writes to both clusters, none was refused for a conflict with another farm's fields, and no refusal that I read named another's bucket.
- Thirteen odd scopes under one token name were refused when issued, or gave only their own rows.
- The rollups of a table outside the scope stayed hidden through clears, drops, expiry, the reuse of their names and an undo.

After the mend I compared 7,555 answers on new clusters. 52 differed, all in the expired windows that a refusal names.
In 4,000 of them north's names changed their types over time, and another farm's points stretched the files that they shared. None of those differed.

Before the mend I also followed the pages on energy, usage, the policy file and stopped points with three writers, and killed the leader twice. The figures for energy were the page's. `usage` said that a member was missing, and exited with 3.
`status` named both a revoked sender and one outside its scope, and a sound sender got 204 for all of its 72 writes.

I tried no restore, standby, adopted file or `--max-tables`, and did not measure how long answers take. I compared Parquet byte for byte, and did not decode it.
