# `points.sql` compared every row with every other

**Found** by a tester (a model), in [an unreleased fix](points-sql-merges-points-of-one-microsecond.md).

**How it showed.** `points('kw')` gave no answer in 30 s on 198,000 plain points. The last release's script took 1 s.

**Cause.** DuckDB plans a semi join as a nested loop if one of its conditions is no plain comparison of the two sides. The tests' tables were too small to show that.

**Fix.** An inner join on the series and the time, with the rest as a filter.

**Test.** `TestTheDocumentedScriptComparesNoRowWithEveryOther` reads the plan.
