# Sums depended on the table that they were read from

**Found** by a model, and listed as a limit.

**How it showed.** `1e16`, `1` and `-1e16` summed to 0. Plain readings gave 7664.599999999999 from raw points, and 7664.6 from their rollup. In InfluxQL a sum of integers past 64 bits was printed with false last digits.
The test of that showed a further fault: one such sum made its whole column float, and so rounded the other groups' sums too.

**Cause.** Each addition of floats was rounded, in an order that files, caches and windows decide.

**Wrong guess.** It was argued that only 2,098 bits would do. Two doubles lose nothing while a sum is under 2^105 times the lowest bit of any term, which holds for readings that span 15 digits less those of their count.

**Fix.** Floats are summed as integers already were, with what rounding took beside the sum. A rollup stores that in `F_sum_rest`, which the last release already adds to a sum, so no level is needed.
The evaluator uses the same code. A sum of integers that is a column by itself is printed in full.

**Cost.** These are single runs on a shared machine.

| | Before | After |
|---|---|---|
| A rollup, in ns of CPU for a point | 21 to 35 | 20 to 38 |
| A raw sum of shape A, likewise | 4.8 to 7.5 | 7.0 to 9.1 |
| A raw sum of shape B | 3.4 to 3.7 | 4.5 to 5.3 |
| A rollup's file of 12,000 rows, in bytes | 335,319 | 362,898 |

A sum in a rollup's memory takes 40 bytes in place of 32. With its ninth column for each field, a rollup passes 16,000 columns at about 1,780 fields of floats, and not 2,000. Only Keelson reads such a file.

**Left.** Older windows have one double. Terms that are further apart in size than that bound can still change a sum's digits. Arithmetic on a sum past 64 bits, and a statement around it, use the nearest float.

**Tests.** `TestASumOfFloatsIsRoundedOnce`, `TestASumOfIntegersKeepsItsDigitsPast64Bits`. `TestEachTotalOfACutRangeIsWhatTheRawPointsGave` compares every digit.
