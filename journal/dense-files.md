# Dense files

## The problem

Storage is most of a fleet's bill. Smooth readings took 1.8 bytes a point in feed A and 3.0 in feed C, as plain doubles under Snappy. VictoriaMetrics took a fifth
to a seventh as much on like data. The aims were 0.55 and 1.5 bytes, with every value returned bit for bit, in files that DuckDB still reads.

## The options

All were built, and commit 9bff90e4 can switch among them. The figures are from `BenchmarkMergeSecond` and `BenchmarkReadMerged`, which take ten minutes of one stripe.
The old code (59166131) and the new ran in turn, three times each, on an idle 32-core machine, with a core for each case. The new code had twenty cases side by side and the
old had eight, so the times favour the old. The smooth values are made up.

| Bytes a point | A, smooth | C, smooth | A, random | C, random |
|---|---|---|---|---|
| Doubles under Snappy, as before | 1.80 | 3.03 | 5.03 | 5.38 |
| Doubles under Zstandard | 1.11 | 2.14 | 3.66 | 3.79 |
| Differences of decimals under Snappy | 0.48 | 2.05 | 2.60 | 2.96 |
| The same under Zstandard | 0.44 | 1.97 | 2.58 | 2.71 |
| **The same, with differences in whole bytes** | **0.39** | **1.07** | 2.81 | 2.94 |

| Processor ns a point, best to worst run: merge; read | A, smooth | C, smooth | A, random | C, random |
|---|---|---|---|---|
| Doubles under Snappy | 45–76; 6–8 | 130–145; 15–19 | 68–115; 9–10 | 149–170; 16–17 |
| Doubles under Zstandard | 70–86; 12–13 | 189–224; 20–22 | 148–153; 12–14 | 213–250; 18–23 |
| Decimals under Snappy | 50–84; 6–8 | 164–180; 13–16 | 64–101; 6–8 | 177–198; 13–15 |
| Decimals under Zstandard | 50–83; 7–10 | 168–176; 15–17 | 81–83; 6–8 | 177–204; 14–16 |
| **In whole bytes** | 66–73; 7–10 | 196–227; 18–19 | 70–98; 9–14 | 175–186; 18–25 |

The merges of doubles under Zstandard include the search for digits, which that design would not need.

The plan was to choose between Zstandard and decimals. Neither met the aim for C, and nor did the two together. Parquet packs 128 differences in the fewest bits above their least.
A series of C has 60 values in a row group, so each block holds a jump between series, and all of its differences take the width of that. Zstandard codes bytes, and finds nothing in
values that straddle them. But the format lets a writer choose any base and width. With widths of whole bytes and a fixed base, a small difference is one telling byte and
some constant ones. That nearly halved C. It costs 9% on random values, and we took that, since sensors are mostly not random.

## What it costs

A merge of smooth values takes about half as long again. The aim was also to make merges cheaper, towards floors of 30 and 40 ns, and that was missed. A column has one type throughout its file, and a file's start is
uploaded before its last rows are read. So a merge first reads its inputs' doubles to find their digits, which fetches all but the last 512 KiB of each once more. Dense inputs
state their digits in the footer, and a read refuses a value that has more, so that a compactor cannot plant a file that fails the next merge.

One value that no decimal holds keeps its field in doubles for all of that merge's outputs. A second column for such values would avoid that, but a tool that read only the first would miss points in silence.
One value with many places widens every difference in its column. That was not measured.

The first merge of C leaves 2.8 bytes a point, against 4.5, since a series has only two or three values in each row group. Those files last ten minutes.

## Files that shrink change the plan

The rules of compaction went by bytes. The first merges of A would have left parts of 176 KB, which the next merge would have joined. Ten minutes of a stripe would have been
one piece of time and not ten, so a query of a minute would have decoded all ten. Now a dense part counts four times its size against being joined, and a million points make a piece.

## DuckDB

`points.sql` reads files with different footers apart, and DuckDB widens their types when it unites them, so a saved copy gives the right values.
We first thought that it needed no change. But DuckDB refuses to combine a field's decimals with its booleans, so the script now casts decimals to doubles.
A plain `read_parquet` of several files rounded all to the first one's scale, in silence. We first called that the price of the format. It is a wrong answer, so `DECIMAL` (8cf1e5d1) was replaced.

| Where the scale goes | A plain read of several files |
|---|---|
| In the type, the same for all files | Doubles after a dense file are still rounded, and differences widen. Not built. |
| In the column's name | DuckDB fails, but with `union_by_name` a sum of `power` would leave out the dense files in silence. Not built. |
| In the name of a struct's one member | Tried on sample files. pyarrow fails, but DuckDB gives nulls for the other scales in silence. |
| **In the data, as a denominator beside the numerator** | Exact among dense files, since all have one type. Beside doubles, DuckDB and pyarrow both fail. |
| Nowhere: doubles under Zstandard | Always exact, at two to three times the bytes. |

Large flushes are now [dense too](ingest-cost.md), which spares most merges the search for digits. The denominator adds about 0.01 bytes a point.
The price is that a query which expects a double now fails even on one dense file, and so does the release's `points.sql`.
The test of erasure read files as an outside tool, and had skipped every decimal without a word. It now reads fractions.

## Beside the release

Shortly before `d74177fe`, `keelson bench stored --gateways 28` ran once with each build, on a minute of smooth values. After compaction, feed A took 0.525 bytes a point, where the release took 1.93 and the target is 0.55.
Feed C took 1.52, where the release took 3.27, and so just missed its 1.5.
