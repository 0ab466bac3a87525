# A panic in an executor's `Owns` killed each leader

**Found** by a tester (a model): in `panic-in-an-executors-owns`, one file killed two of three embedded writers.

**Cause.** Only the calls that do a job were guarded. The planner, the compactor, the check of ingested files and take-back called the executor bare.

**Fix.** `Run` wraps the executor once. A method that can fail refuses, any other gives its zero value, and the panic is logged with its stack. So the file counts as one
that cannot be read: its window stays due and is named, and nothing is deleted on its account.

**What went wrong first.** The wrapper hid an interface that was added beside it, and the check of merges by the executor was silently skipped. A test of the house rules now forbids such type assertions.

**Tests.** `TestAFileOnWhichOwnsPanicsIsNamedAndKillsNoWriter`, `TestNoCallOutsideAJobPanics`.
