# A panic in a write's `Build` killed each writer

**Found** by a tester (a model): in `panic-in-a-writes-build-kills-each-writer`, one empty row ended two of three embedded writers. A reviewer (a model) read the same of the engine's own goroutines.

**Cause.** `Write.Commit` calls the database's function on a goroutine of its own, where `net/http` cannot recover. So did `WhileLeading`. The engine started goroutines in eleven places, and one recovered.

**Fix.** A panic of `Build` is its batch's error, and the batch is halved until the write at fault stands alone. The error is no refusal, since a client drops the points of a request that it is told is invalid.
The engine starts every goroutine through `engine/internal/tasks`, and a lint forbids the other ways. Two tasks had to release their waiters on a panic too, or the crash would have become a hang.

**What went wrong first.** A search for `go` at the start of a line missed one within a line. The lint, which reads the syntax, found it.

**Cost.** One deferred call for each task.

**Tests.** `TestAPanicOfBuildFailsOnlyTheWriteThatCausesIt`, `TestTheLeadersWorkIsCalledAgainAfterItPanics`, `TestAPanicIsItsGroupsErrorAndStopsTheOtherTasks`, `TestTheEngineStartsGoroutinesOnlyThroughItsTasks`.
