# `points.sql` left out a rollup's bounds that no double holds

**Found** by a tester (a model).

**How it showed.** A field held 0 and a time in nanoseconds. Asked as the script says, DuckDB gave 0 as the rollup's maximum.

**Cause.** Such a bound is stored in `F_max_integer` or `F_max_unsigned`, and `F_max` is null in that row.

**Fix.** The script reads those columns into `F_min` and `F_max` too. They keep their own names as well.

**Second fix.** Beside any small bound, such a one was still given as the nearest double. The column is now a `HUGEINT` if all of its doubles are whole.

**Cost.** One more pass over a rollup that has such a bound. No type holds both these integers and fractions, so a field with both keeps doubles, and has the exact bounds in `F_max::integer`.

**Test.** `TestTheDocumentedScriptFindsARollupsBoundsThatNoDoubleHolds`, `TestTheDocumentedScriptGivesARollupsLargeIntegerBoundsExactly`.
