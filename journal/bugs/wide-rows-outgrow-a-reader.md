# Raw rows of wide tables took a reader past its memory

**Found** by a tester (a model): dashboards on tables of 950 fields took readers to 261 of 256 MiB and 521 of 512, in two runs of three.

**Cause.** A heap profile of `SELECT * ... LIMIT 100` had 197 MiB alive, where the runtime may have 176. A point was charged 72 bytes, and the list for each field of each series nothing, though a list of one point takes twice that.
A query with a limit then copied every list, and kept both.

**Fix.** Each list is charged, and such a query takes the lists over. In one run each of the tester's load, the reader peaked at 270 MiB before and 220 after.

**Cost.** A small reader refuses such a query sooner.

**Not traced.** The tester also saw a writer at 257 of 256 MiB once, and a compactor at 260.

**Test.** `TestThePointsOfWideSeriesAreChargedForWhatTheyHold`. The second copy has no test of its own.
