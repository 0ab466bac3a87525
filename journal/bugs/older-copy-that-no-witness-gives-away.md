# Writers served on an older copy that no witness gave away

**Found** by a model that read the code, while it fixed the refusal of older copies.

**How it showed.** The bucket was replaced by a copy from the last 11 s before a crash, or by one with no witnesses. The writers became ready and took points, so saved files were split between two buckets.

**Cause.** In its usual place a writer compared only its witness, and its directory records that every 10 s.

**Fix.** The log names the files after that mark, and each object preceded its commit. A writer that starts asks for the 8 newest of the executor's, and until it has them it uploads nothing, maintains nothing and is not ready.
It does not advance its mark meanwhile, and it lowers the mark durably if it finds no witness, so a restart passes over nothing.

To exit, as after a move, was rejected. One lost object would then keep down the cluster that has to drop its file.

**Left open.** Another program's commit is not checked against the bucket. A file of its that never had an object here, and one that the copy lacks, look the same, and the first must not stop ingest. Such programs upload by themselves anyway.
The first attempt looked for all files that the executor owns. The simulator's clients commit such files with no object, and 20 of 284 seeds stalled. So only an executor with `Private` files, as the built-in one has, gets the check.

**Cost.** After a crash, one round of up to 8 reads before the first upload. A restarted writer's uploads also wait, for up to 5 s each, until it has applied its whole log.

**Tests.** `TestWritersOnACopyWithNoWitnessTakePointsOnceItsLostFilesAreDropped` on real processes, which found that the first fix passed over a writer that had only just joined, and `TestNoWriterStartsOnAnOlderCopyThatItsWitnessDoesNotGiveAway`. Its first form, with no executor, is now `TestNoWriterStartsOnAnOlderCopyThatLacksOnlyAnotherProgramsFile`, and is expected to fail.
