# A lone `min` or `max` searched all raw points of its range

**Found** by a model that measured readers at their limit, as `a-lone-minimum-costs-many-times-its-summary`: 7.3 times the cost of one beside a `count`.

**Cause.** No row said when it reached its bounds. The search cut the range in two or three, decoded every series, and made a row of each raw point.

**Fix.** A row has the instant of each bound in raw points, and its window in a rollup. The search goes straight to that window, and names the series that it wants. It now costs 2.3 times as much, and nothing more where the extreme is in raw points.

**Cost.** One more pass over the cells of such a query. It still reads raw points, of one window for each series. Only a rollup that stored the instant could spare that, and that is a new format.

**Test.** `TestALoneMinimumReadsTheRawPointsOfOnlyItsOwnWindow`. The model of `TestAggregatesAgreeWithAMapOfPoints` checks each instant, and catches a planted wrong one.
