# Counting by blocks of series

## The problem

[At full size](where-the-time-goes.md) folds were the largest use of the writers' processors, and encoding was half of a window's gap. The tally paid for each row by itself: a fingerprint,
a look-up, a front and its gaps. To put a window out, it spelled each series and parsed it into tags again.

## The design

- **A series is the numbers of its tags' values,** in a dictionary for each stripe. Files are sorted, so a device's series get consecutive slots. One look-up finds the first, and the rest are compared as numbers.
  No two series can be taken for one, as fingerprints could by chance. The window is one more column, and tags past the 64th are spelled into one.
- **A ledger says what each row group held,** as ranges of slots and spans of time. A point behind its series' latest is new unless another file's patch covers it. The same patches name the files to read again.
- **A slot's running numbers and last value share 56 bytes.** Whatever else a window keeps has pages of its own beside those, as the summaries of integers do. A further kind of cell would be one more such set.
- **Loads are made together.** The sums of two million series are in no cache, and a loop of arithmetic waits for one miss after another.

## What it gains

These are single runs of `BenchmarkShapes`, with the old and the new build side by side on two cores of a busy machine, and 0.7 to 1 million series. They may be off by a fifth.

| Old; new | A fold, ns a point | With new series | Encoding, ns a series | Live bytes a series: first fold | Each further fold |
|---|---|---|---|---|---|
| C | 102; **58** | 127; 83 | 473; 396 | 190; **116** | 94; 85 |
| A, of ten fields | 26; 26 | 27; 24 | 9,600; 7,970 | 1,837; 1,686 | 1,735; 1,578 |
| Late posts | 85; 57 | 113; 76 | 577; 404 | 189; 114 | 95; 85 |
| Resent posts | 96; 60 | 107; 75 | 555; 406 | 189; 114 | 94; 85 |
| Each series has its own times | 96; 56 | 112; 68 | 650; 424 | 212; 114 | 118; 85 |
| Series that churn | 96; 59 | 132; 90 | 432; 341 | 197; 118 | 93; 84 |
| Series that skip half of their seconds | 396; 230 | 419; 271 | 694; 420 | 228; 128 | 132; 96 |
| Strings | 132; 78 | 116; 78 | 573; 268 | 273; 199 | 178; 170 |
| Integers | 114; 92 | 126; 105 | 480; 452 | 273; 199 | 178; 170 |
| Files from before the stripe tag | 102; 55 | 117; 69 | 442; 408 | 189; 114 | 94; 85 |
| A random stripe value for each series | 381; 375 | 392; 411 | 1,272; 615 | 208; 179 | 115; 103 |

A second tier takes 105 bytes a series for 113. So the three folds at a minute's end hold 306 bytes a series for 397. The leader of five writers peaked at 1.7 to 1.9 GiB with two million series, or about 950 bytes for each.
Random stripe values only draw even: the new build took 2% less here, and 20% more in an earlier run. A and B in one pass, which is how a backlog is summed, took 6 to 25% less on shared cores, and up to 27% more in a noisier run on separate ones.

With 7 million series, `BenchmarkFold` took these milliseconds of processor time: opening a window 835 for 2,030, making it 1,901 for 2,474, adding it to the second tier 1,568 for 1,523, and making that 2,269 for 2,654.

## What failed, and wrong guesses

- **The first draft took 78 ns on C, and 486 on random stripe values.** It kept the old pages, in which a point touched seven arrays. One record and loads in batches brought C to about 50.
- **One dictionary for all stripes,** as in the prototype, took 742 ns on random values. It would also outlive the stripes that a fold sheds.
- **A ledger of hulls read a partly merged backlog again,** since merges leave holes that other files fill. Patches are now exact in time wherever that costs under one for 16 cells.
  A budget for each block was not enough: a page of Parquet may end within a series, which leaves a block of two beside its device.
- **Files from before a table had its stripe tag** list one sensor of all turbines, and then the next. They would have numbered every device's series apart, for as long as the index lives. Such a row group is now regrouped first.
- **A query of a backfill that was run twice became 40% slower.** It settled more rounds in its small share of memory before it asked for more. It now asks as soon as its doubts overflow.
- **The tally was to become shorter, and grew from 3,053 lines to about 3,500.** Fronts, gaps, sightings, fingerprints and the queue went, but the prototype had left several windows, mixed types, sparse tags and
  shares to the old code. Those, the ledger, the regrouping and the batched loads took more than was deleted.

## Not built: blocks from the runs in Parquet's pages

A benchmark that was told the blocks folded C in 19 ns. But in a profile of the new tally, spelling out tags and times, cutting runs and comparing numbers together take 17%, or 8 ns.
About half goes to waiting for memory: the sums 10 ns, the index 8, and the latest times 5. That benchmark had no index. To take the latest time from the sums would save 5 ns, at the price of a second path for queries.

The random tests of folds and of the engine passed 500 new seeds each. `TestBlocksOfSeriesAreCountedOnceHoweverTheyOverlap` caught each of four planted bugs within two histories:
a ledger that ignores what it forgot, a lost mask, a tag that gets a column after it was spelled, and a stale draft.
