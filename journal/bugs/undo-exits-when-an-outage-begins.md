# `undo --yes` exited if an outage of the bucket began meanwhile

**Found** by a tester (a model).

**How it showed.** The manual says that the command waits for the bucket. It did so only if the archive was behind both before and after its attempt.

**Cause.** There were three. A failed read of the redo sent the client on to the next writer, and the last one's refusal ended the command. The wait for the archive after the switch ended after 30 s. And if the first node in the list was down, the client reported that in place of any writer's answer.

**Fix.** The redo marks the failures of the bucket that may pass, and the command repeats an undo that was refused for one, with the same id. It does not wait for a denial. The last wait has no limit while the writer has its majority. The client prefers a node's own refusal to a failure to connect.

**Cost.** A script that wants a limit must set its own.

**Test.** `TestAnUndoWaitsForABucketThatFailsItsReads` and `TestAnUndoOutwaitsAnOutageThatBeginsAtItsSwitch`.
