# An erasure waited a millisecond for each file of the catalog

**Found** at e50b777 by a tester (a model): `erasure-waits-a-millisecond-a-file`.

**How it showed.** With 150,000 files an erasure took 146 s where it took 8 with 150. At 10 million that is over five hours.

**Cause.** The sweep rests in proportion to what it has read, and an erasure needs a pass.

**Fix.** A pass begins early when it would get further for a finished delete than the last did.

**Cost.** With deletes all day, the folder is listed about once an id horizon, whatever its size. An erasure still takes the time of one pass.

**Test.** `TestAnErasureDoesNotWaitOutTheRestOfALargeSweep`.
