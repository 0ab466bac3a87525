# A field of several types

InfluxDB refuses a value of another type than its field has, and Keelson takes it. Two faults followed from that.

## One string blanked a graph

Grafana types a column by its first value, and shows each value of another type as null. A tester (a model) found that a range which begins at a sensor's one "n/a" shows 0 of 59 numbers, with no error.

| Option | Outcome |
|---|---|
| Numbers always prevail | Argued. One stray number would then blank a field of states. |
| Spell everything as strings | Argued. It loses nothing, and still draws no graph. |
| A second column for the strings | Argued. It loses nothing, but the columns would depend on the data, and each panel would gain a series. |
| Decide for each series | Argued. A table panel joins the series into one column, so it would still be mixed. |
| **The more common type of each table's column prevails** | Chosen. Only strings that are the fewer are left out, and the answer says so. |

The type is known only after the last row, so such a statement holds its rows, and does not take the direct path from the planner to the encoder. One whose values have one type costs what it did.

## The answer depended on how it was read

The planner computes eight functions from summaries. With a condition on a field, the evaluator computes them from raw points. Testers had seen the two differ in about 1% of statements over such fields.
`TestAFieldOfSeveralTypesGivesOneAnswerHoweverItIsRead` now asks both, over 31 mixtures of the five types with many ties. Each row adds a change to the one before.

| Change | Statements that differed |
|---|---|
| The evaluator breaks ties with the planner's functions, and takes a field's type from the points that it uses, not from all that were read | 6 of 1,200 |
| It finds that type by summing its points up as the planner does, since a summary does not tell integers, unsigned ones and booleans apart | 3 of 4,800 |
| A step's first and last points no longer tell those apart in a field that has strings | 0 of 4,800 |

The last three were the planner's own fault. A rollup keeps no first value that is a string, so `sum(v) / 2` was 4.5 from a rollup and 4 from raw points.

That was not the end. Other seeds showed 4 more in 4,800. Three came of the first change: all calls on a field shared one type, so under a condition `count(v)` beside `sum(v)` skipped the strings, and `mean(v)` beside `first(v)` could cut floats to integers.
Each call now has its own type, and the test more often gives two calls one field. The fourth was older: the planner showed a sum of -3 as 18446744073709551613 if its step began and ended with unsigned values. It had looked at a minimum that a sum does not read.

To give each picked value its own type, and convert nothing, was weighed first. It would have made the values agree, but not `fill` or the refusals, which go by the column's type.

**What remains.** `sum(v::float)` of integers past 2^53 is rounded once by the planner, and at each point by the evaluator, so the last digit can differ. The test has no such values.
