# Take-back called a Streamer's Rewrite, with no guard

**Found** by a tester (a model), with an embedded database whose `Rewrite` was the stub that `model.Streamer` allows.

**How it showed.** A stub that panicked ended the writer's process. One that returned nothing lost the rows: `take-back` marked the objects as taken, and exited with 0.

**Cause.** Take-back is the one caller of an executor's rewrite outside `internal/maintenance`, and had none of a job's checks. Our own engine's `Rewrite` works and checks its account itself, so no test saw that.

**Fix.** Take-back calls `StreamRewrite` under `guard.Call`, and checks the account of rows. A panic, a wrong account or a missing copy leaves the object, and names it. No other code calls `Rewrite` or `Rollup` of a `Streamer`.

**Test.** `TestAStreamerIsAskedAsAJobWouldAskIt`.
