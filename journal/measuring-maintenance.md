# Measuring maintenance

The old benchmark rolled up eight tables from a feed that repeated its order, and checked one field's total. It reported 6.8 s for a window that took the
customer's feed 31 to 53 s. `keelson bench maintenance` sends that feed. [The figures](figures.md#maintenance) are on their own page.

## Choices

- **The model is computed, not recorded.** The feed is a pure function, so a window's sums are known before its first post, and posts are retried until saved.
  Wider windows are merged from narrow ones, so memory does not grow with a run. Values are kept in hundredths, which makes the model exact.
- **A window is timed by a listing, and proved by a query.** A query of C takes as long as the landing. The time is that of the first listing whose files the
  query then finds whole. If they change meanwhile the query's end counts, so the figure can be too high, and never too low.
- **A window that the cluster calls whole is judged at once**, by `wholeUntil`. Otherwise a lost point would look like a slow rollup. Tests change one value by
  a hundredth, and drop one line, on the way into a real cluster; each voids the run.
- **DuckDB gets the files that a real cluster wrote.** The engine runs in the benchmark's own process, since the API cannot roll up from memory. So with
  `--binary` that row is this engine on the old files: 0.13 to 0.5 times DuckDB on what `9824077` compacted.

## What it found

| Commit | Finding | Then |
|---|---|---|
| `731a920` | A move of the lead made 10 s of C take 7.7 and 8.2 s. A new leader split the window to fit 128 MiB, and read every flush again for each part. | `c30ddf2` makes it in one pass; 4.4 and 4.6 s at `b46e463`, and 8.3 s for a minute. |
| `b46e463` | A late point on C takes 3 to 5.5 s in a window that is under 30 s old. At `731a920`, in an older window, it took 0.9 s. | Open. The guess: until compaction, every flush holds the point's stripe. |
| `b46e463` | The engine is 1.2 to 3.3 times DuckDB, not 3 to 6. On 8 cores A takes 57 core-ns a point, where the floor is 6. | Open. The guess: sums are applied in order, under one lock. |
| `b46e463` | A wider window that ends with a narrow one lands 0.9 to 7.5 s after it is due, while erasures and late points go on. | Open. |
| `b46e463` | Five minutes of backlog on A took 30 s, so an hour would take six minutes. | Open. |

## Wrong guesses

- That `9824077` would ignore `groupBy`. It refuses the field.
- That compaction is done after 6 s without a merge. The old compactor takes longer over one, which understated its cost three times. Nine tenths of the bytes must now have moved.
- A first run reported 350 wrong answers. They were the benchmark's: it rounded times before 1970 towards zero.
