# A tie in a field of several types depended on how it is read

**Found** by a tester (a model): `04-tie-of-two-types-depends-on-the-path`. Release `13e2537` has it too.

**How it showed.** With `y=8i` and `y="z"` in two series at one instant, `first(y)` and `last(y)` give 8, and "z" under a condition on a field that every row passes.
With `false` and `true` at one instant and an integer later, `first` gives 0, and 1 under that condition.

**Cause.** The planner breaks ties by `exceeds` in `points/point.go`, which prefers a number to a string, and for `first` false to true. The evaluator goes by `compare` in `influx/numbers.go`, which puts strings after numbers,
and it has made booleans 0 and 1 before it picks.

**Fix.** Rollups store the planner's choice, so the evaluator now picks with the planner's own functions, and converts only the point that it has picked. That was one of [several ways in which the two differed](../mixed-types.md).

**Test.** `TestATieInAFieldOfSeveralTypesIsBrokenAlikeUnderACondition`.
