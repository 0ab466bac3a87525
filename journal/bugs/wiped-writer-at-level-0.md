# A writer with an empty disk said that the cluster is at level 0

Found by a tester (a model): `wiped-writer-says-the-cluster-is-at-level-0`.

**How it showed.** While it joined, it refused orders with `failed_precondition`, even the retry of a saved one. So no client tried the next writer.

**Cause.** It judged a command by its own roster's level, which is zero until it has a snapshot.

**Fix.** With no state it refuses as `unavailable`. By the code, a follower that lags behind `upgrade finish` still names the old level.

**Test.** `TestAWriterWithNoStateRefusesNoOrderForItsLevel`.
