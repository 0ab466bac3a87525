# The size of the tally

## The problem

[Blocks](blocks.md) were to leave the tally shorter. Counted without tests, it had 3,053 lines at b27aac5c and 3,952 at a3fa09d8. About 300 of the new ones keep deviations, areas, states and sketches, which it did not have then.
So 900 lines had to go, and no shape of data was to become slower than at b27aac5c. **That is missed: it has 3,916.**

## What each mechanism earns

[A patch](tally-without.patch) on a3fa09d8 switches off one at a time. Each was then given to `BenchmarkShapes` and to the executor's tests. The lines are what deleting it would save, roughly.
The first two rows are medians of six runs at 1.4 million series. The others are of three, at 560,000 series on a crowded machine, where runs differed by a fifth.

| Mechanism | Lines | With it; without it | Verdict |
|---|---|---|---|
| Looking up a few series together | 85 | Random stripe values: 398; 422 ns a point, and 414; 462 with new series | Kept. That shape is only level with b27aac5c. |
| Loading the sums of a few blocks together | 25 | C: 78; 84. Random stripe values: 398; 373. | Kept, though the runs overlap. C is the customer's shape. |
| One index for a chain's folds | 145 | C: 112; 170 ns in a window of 10 s, and 96; 126 bytes a series | Kept |
| Regrouping files from before the stripe tag | 95 | 98; 114 ns. What it spares later windows was not measured. | Kept |
| Patches that are exact in time | 50 | A partly merged backlog is read once; 1.6 times | Kept |
| Doubts, in place of a repair of their slots | 230 | With resent posts, finishing takes 780; 2,010 ns a series, which is within the gap | Kept |
| A large file goes ahead of a late batch | 36 | No time or count of reads changed | **Deleted** |

The last rule dated from the fronts, behind which any point was in doubt. The ledger tells a late batch from a copy in any order.

All seven together come to under 700 lines. So the tally would be longer than before even without any of them, and slower than before on resent posts.

## Weighed and not built

- **The ledger alone, with no latest time for each slot,** would save about 75 lines and 8 bytes a series. But the ledger knows rows and not fields. Two agents that write different fields of one row would put every point in doubt, and so would any patch that is not exact.
- **Spelled series in place of columns of numbers** would save about 250 lines. That is the old index, which took 94 bytes a series for about 30, and with which a point of C took 102 ns for 58.

**The wrong guess** was that the prototype's size would be the product's. It left several windows, mixed types and sparse tags to the old code.

## What the deviation costs

A table that asks for no details may pay 10% of its fold for keeping the deviation. [The first figures](details.md#the-deviation) were from a crowded machine, and compared two commits.
These compare one build with a copy that lacks the three lines which add to the squares, and stores none. They ran in turn on two cores, beside other benchmarks on cores of their own, and `benchstat` gave the medians.

| More processor time with the deviation | A | B | C |
|---|---|---|---|
| `BenchmarkFold`, 17 pairs: adding a second | **+7.6%** | +0.7% | −3.3% |
| Opening a window | +9.3% | +2.7% | −0.2% |
| Finishing it | +1.4% | +10.4% | +11.6% |
| So a minute: one opening, 59 seconds and one finish | +7.5% | +0.9% | −1.7% |
| `BenchmarkRollup` of ten seconds, 26 pairs: from flushes | **+11.3%** | +8.4% | +1.2% |
| From merged files | +2.7% | +8.4% | **+7.9%** |

Only the bold figures are significant at 5%, and most medians are uncertain by a tenth or more. A fold's minute is within the 10% on all three feeds. One pass over flushes of A is at that limit or just over it.
