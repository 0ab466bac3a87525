# One second of throttling brought erased rows back

**Found** at e50b777 by a tester (a model): `restore-ignores-a-checkpoint-it-cannot-read`.

**How it showed.** The restore exited 0 and printed no error. 20 erased points were back, and no backup was held.

**Cause.** Any error in reading the newest checkpoint counted as there being none.

**Fix.** Such an error fails the restore, with nothing changed. It goes on only if every checkpoint is absent or damaged, and then says what it cannot know.

**Cost.** A restore may have to be run again.

**Test.** `TestARestoreDoesNotGoOnWithoutACheckpointThatItCannotRead`, `TestManyRestores`.
