# A tie in a field of several types depends on how it is read

**Open.** Found by a tester (a model): `04-tie-of-two-types-depends-on-the-path`. Release `13e2537` has it too.

**How it shows.** With `y=8i` and `y="z"` in two series at one instant, `first(y)` and `last(y)` give 8, and "z" under a condition on a field that every row passes.
With `false` and `true` at one instant and an integer later, `first` gives 0, and 1 under that condition.

**Cause.** The planner breaks ties by `exceeds` in `points/point.go`, which prefers a number to a string, and for `first` false to true. The evaluator goes by `compare` in `influx/numbers.go`, which puts strings after numbers,
and it has made booleans 0 and 1 before it picks.

**No fix was tried.** Rollups store the planner's choice, so the evaluator would have to follow it, and pick before it converts.

**Test.** `TestATieInAFieldOfSeveralTypesIsBrokenAlikeUnderACondition` is expected to fail.
