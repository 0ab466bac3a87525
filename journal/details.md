# Deviations, energy, states and percentiles that outlive the points

## The problem

A model that played a buyer found that a rollup could not answer its business. Once the raw points had expired, `integral`, `stddev`, `percentile` and a condition on a state were refused.
Energy from means came out 0.93% too high, and availability as 98.9% for a true 90.0%. None of these can be recovered later.

The tally takes points in any order, and the columns of a summary one after another. A window may not read its neighbours, or one late point would make several windows due.

## The deviation

| What a window stores | |
|---|---|
| The sum of squares, in a double | Not built. It has no digit left for readings of 10^9 that differ by one. |
| The same in two doubles | Not built. It adds up column by column, which suits the tally, but takes two columns, and has 6 bits left for readings of 10^15. |
| **The squared distances from the window's mean** | One column. Two windows merge by their counts and sums, and the sum already has 106 bits. Tests hold it to 10^-12 for floats of 10^15 that differ by eighths, and for integers of 2^62. |

Its price is that the count, the sum and the squares of a slot must change together. That took three attempts:

1. A second set of pages, with a count and a sum of its own, for any slot that is given summaries. It was right, but the second tier's adding took 60% longer, and a wide rollup needed 27 row groups where its test allows 20.
2. No such pages: the counts came first, and brought the squares. **That was wrong by up to 7%.** A merged file has a slot in several pieces, and the second piece met a count that had moved and a sum that had not.
   The model of points passed in its quick seeds. The comparison with InfluxDB found it before it landed.
3. The count brings the sum too, and the columns of sums are passed over.

What it costs a table that asks for nothing more, in processor time. The machine had a load of over 100, and the benchmark's own machine was busy, so these are the least of 9 to 22 runs side by side:

| | Feed A | Feed B | Feed C |
|---|---|---|---|
| `BenchmarkFold`: adding a second, ms | 5.6 → 6.0 | 9.2 → 9.4 | 18.1 → 18.8 |
| Finishing a window, ms | 8.4 → 9.1 | 4.7 → 8.7; medians 10.6 → 11.9 | 104 → 117 |
| So a minute of 60 seconds and one finish | +7% | +3% | +5% |
| The same from the medians | -2% | +11% | +10% |
| `BenchmarkRollup`, by the medians: flushed; merged | +5%; +5% | +8%; +6% | +6%; +6% |
| The window's bytes | +19% | +20% | +11% |

A first comparison showed 30% more on merged files. Its base ran at a level with no first and last values, so it measured those.
Before that was noticed, [a quicker formula for short runs](deviation-of-short-runs.patch) was written. It gained 1 to 2%, which is within the noise, and was dropped.

## Areas, states and sketches

The line from one window's last point to the next one's first belongs to neither. So a cell has its own first and last point and what lies between them, and a reader adds the gap.
The window's own first and last values would not do. They leave out strings, and an area must pass over those. With its own ends and its own count, a cell is one value that goes through merges unread.
The counts also find every window that lacks a detail, whatever the reason: the cells of a step then count fewer points than the step has. So the log keeps no record of which windows have what.

| How a fold copes with a point that comes between two others | |
|---|---|
| Keep running sums, and count the slot again from its files | Not built. Real senders run late all the time, and a repair sorts every field of the slot. |
| **Keep the points of those fields until the window is put out** | Exact in any order, for 16 to 32 bytes a point. The tally already divides work that outgrows its memory. |

With a string in each held point, the collector took most of the time: states cost 423 ns a point, and 124 once a point held only the position of its string.

Percentiles use DataDog's DDSketch, whose error is relative to the value, and whose merges lose nothing. The error of t-digest and KLL is in the rank, so they cannot promise 1% of a value.
Its accuracy is 0.49%, since a field of integers has its estimate rounded. The raw points are preferred for as long as they all exist, because only those are exact.

## What was decided against

- **An integral of several series from windows.** InfluxDB draws one line through the points of all. The sum of each series' integral would be more useful, but the answer would change when the points expired.
- **An order that replaces the details.** Whoever then changed a delay, and forgot a flag, would lose energy for good.
- **`median` from the sketch.** The mean of two estimates of opposite sign has no bound on its relative error.
- **The name `duration`.** It is a keyword of InfluxQL's parser.
- **Adding late points to a window with only a sketch.** It would work, and would be a second rule.
