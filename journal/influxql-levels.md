# Evaluating InfluxQL level by level

## The problem

Testers, who were models, found ten bugs in one part of InfluxDB's evaluator: the builder that turns a statement into a tree of iterators. Four ended the node, and six gave wrong answers to a dashboard's usual panels.
[A list of refused statements](influxql.md#what-the-tests-found) had already failed twice. The builder has four traits, and each bug follows from one:

- It builds each column on a goroutine of its own, where nothing can recover.
- It runs a statement that it has rewritten in private, so no guard sees what runs.
- It builds a subquery once for each function above it, and shows the store only the innermost reads.
- It streams a subquery in the order of the outer statement, though fills, limits and joins need each series whole.

## The options

Only the last was built. The others were ruled out by reading the evaluator's source.

| Option | Why not |
|---|---|
| Fold the constants first, and allow only known shapes | It mends two cases. The goroutines stay, with over 20 unchecked type assertions, and so does every wrong answer. |
| Give the evaluator one level and one column at a time | It would mend the subqueries. But it starts a goroutine even for one function, and `integral` would still be wrong. |
| Run it in a child process | Every point would be copied, the child's memory would lie outside of the budget, and the wrong answers would stay. |
| A patched copy | Its code may not be copied, and a `replace` line rules out `go install`. |
| **Compute the rows here** | Chosen. |

InfluxDB's packages still parse, judge a statement's arguments, expand wildcards, do arithmetic, and compute the moving averages and `holt_winters`. None of that starts a goroutine.
The other functions, the fill and the join of columns are written here over one type of point, where InfluxDB generates each for five.

## The design

A *level* is the final form of one `SELECT`. A *plan* gives it the range and the tags that are asked of it. A subquery is one more kind of read: it is evaluated whole, and its rows become the points of a table.
So conditions, types and grouping have one implementation for both. The statement is no longer built twice, since types are settled after the read.

That removed the [stand-in time zones](time-zones.md), because the fill walks the planner's own steps. Five kinds of refusal that only protected the old builder became answers.

Streaming a subquery would hold less. But a fleet's total needs all of its series at once, and a column's type is known only once all rows are. So the rows are held, and charged at 40 bytes a value. At first that halved the raw points that a subquery could take. Now each series' points give way to its rows, and [a read keeps only what it still holds](bugs/subquery-of-raw-points-refused.md).

## How it was checked

- The existing comparison with InfluxDB 1.6.7 found one slip at the first run: functions of raw points dropped strings.
- Random nonsense was sent to the old code and the new. That found that `GROUP BY *` grouped by a tag which was only a column of a subquery. The other differences that were read were faults of the old code, or refusals of one side for statements with no sense.
- A model of the manual computes each value from its definition. Of 12,000 random statements with up to two subqueries, the old code differed from it in 4,394, refusals and the order of ties included. The new one differs in none. It catches three planted bugs.
- The model's first form was wrong itself in two things that the manual states: `count` fills with 0, and a lone `integral` is shown in 1970. It does not judge integers under `fill(linear)`, nor extremes that only rounding tells apart.
- 1,026,000 random statements, with parentheses, arithmetic, parameters and subqueries, went to a reader of 512 MiB inside the test's process. None ended it, hung, or passed that heap. CI plays 18,000 others.
  Earlier runs found two faults: the library's oscillator panics on a period of 1, and an `integral` over billions of empty steps ran out of memory before it was refused.

Reading the builder showed more faults than were reported. It pages each column by itself, and wraps sums of raw integers. The manual lists each difference.

## The cost

These are the best of four runs on four cores, over 500,000 lines of 5,000 turbines in the reader's cache.

| Statement | Before | After |
|---|---|---|
| A plain `mean` by turbine and step | 22 ms | 22 ms |
| The same with arithmetic | 70 ms | 66 ms |
| A condition on a field | 317 ms | 291 ms |
| `median` of all | 795 ms | 705 ms |
| `integral` by turbine | 222 ms | 208 ms |
| All raw rows | 723 ms | 382 ms |
| A sum over a subquery of differences | 951 ms | 489 ms |
| A sum over a subquery of means | 168 ms | 83 ms |
