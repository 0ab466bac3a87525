# The manual's query of a rollup was refused

**Found** at e50b777 by a tester (a model).

**How it showed.** `--from now-1h` cuts one of the rollup's minutes, which is rightly refused.

**Cause.** No test ran the example.

**Fix.** It starts at a whole day, and a test runs it from the manual.

**Cost.** None.

**Tests.** `TestTheManualsQueryOfARollupIsAnswered`.
