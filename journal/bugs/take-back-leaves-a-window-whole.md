# An hour that taking back left short was called whole

**Found** at e50b777 by a tester (a model): `take-back-leaves-rows-and-calls-the-hour-whole`.

**How it showed.** An hour counted 30 of 60 points, and was called whole.

**Cause.** The raw rows had expired and gone. Their rollup's object was left, and nothing told the state.

**Fix.** From level 4, taking back puts the span of all that it leaves into the log, and no rollup calls that whole. A rollup's object is left, and named, only if its raw rows may be gone.

**What is left.** See [the windows that are taken back](take-back-leaves-a-rollups-windows.md).

**Cost.** None.

**Test.** `TestARollupThatHasOutlivedItsRowsIsReportedAsLeft`.

## A rollup that the restored state does not have

Found by a reader (a model), who asked of `TestARollupThatHasOutlivedItsRowsIsReportedAsLeft` what the report achieves. It named the rollup's table, which the
cluster took for a raw one. When the rollup was set again, its empty window was called whole. A restore's report now keeps each rollup's raw table, and
`take-back` doubts that too. The test sets the rollup again, and failed without this.
