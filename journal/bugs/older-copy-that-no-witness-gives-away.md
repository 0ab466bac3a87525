# Writers served on an older copy that no witness gave away

**Found** by a model that read the code, while it fixed the refusal of older copies.

**How it showed.** The bucket was replaced by a copy from the last 11 s before a crash, or by one with no witnesses. The writers became ready and took points, so saved files were split between two buckets.

**Cause.** In its usual place a writer compared only its witness, and its directory records that every 10 s.

**Fix.** The log names the files after that mark, and each object preceded its commit. A writer that starts asks for the 8 newest of the executor's, and until it has them it uploads nothing, maintains nothing and is not ready.
It does not advance its mark meanwhile, and it lowers the mark durably if it finds no witness, so a restart passes over nothing.

To exit, as after a move, was rejected. One lost object would then keep down the cluster that has to drop its file.

**The first fix left open.** Another program's commit is not checked against the bucket. A file of its that never had an object here, and one that the copy lacks, look the same, and the first must not stop ingest. Such programs upload by themselves anyway.
The first attempt looked for all files that the executor owns. The simulator's clients commit such files with no object, and 20 of 284 seeds stalled. So only an executor with `Private` files, as the built-in one has, gets the check.

**Cost.** After a crash, one round of up to 8 reads before the first upload. A restarted writer's uploads also wait, for up to 5 s each, until it has applied its whole log.

**Tests.** `TestWritersOnACopyWithNoWitnessTakePointsOnceItsLostFilesAreDropped` on real processes, which found that the first fix passed over a writer that had only just joined, and `TestNoWriterStartsOnAnOlderCopyThatItsWitnessDoesNotGiveAway`. Its first form, with no executor, is now `TestNoWriterStartsOnAnOlderCopyThatLacksOnlyAnotherProgramsFile`.

## The second attempt

A witness that the directory has recorded and the bucket lacks is evidence by itself: the bucket has lost objects. So then, and only then, a writer also asks for the 8 newest of all other files.
As after a move, those count only if some such file has an object here. The directory records the lost witness until the check has passed, so a restart passes over nothing. An ordinary restart makes no further call.

**Cost.** After the loss of its witness, a writer is not ready while one of those files lacks its object, even if it never had one. It may read its whole catalog to find them.

**Left open.**

- A copy from the last 11 s before a crash. Take two histories in which a program commits a file and the writers crash at once. In one the file has no object. In the other it has, and the bucket is put back to just before the upload.
  The disks and the bucket are the same in both. To tell them apart, each commit would have to wait for a read of its object, and so would stop with the bucket.
- A writer that is not ready still takes commits. To refuse them would help only if they also waited for the check after every restart.
- With no private executor, a leader whose maintenance began before it read its witness goes on with that. A writer that crashed in its first 10 s has recorded no witness.

**Tests.** `TestNoWriterStartsOnAnOlderCopyThatLacksOnlyAnotherProgramsFile` now passes, as do `TestNoWriterStartsOnAnOlderCopyThatLacksAllOfTheNewestFiles` and `TestALostWitnessStopsNoClusterWhoseObjectsAreElsewhere`.
`TestNoWriterStartsOnACopyFromJustBeforeACrashThatLacksOnlyAnotherProgramsFile` is expected to fail.

## What the second attempt broke

The next tester (a model) committed one file with its object here and 20 with theirs in another bucket, and deleted the witness. The writer was not ready until all 20 had been dropped one by one. A drop of their table did not help, since its files stay listed until maintenance runs.

Files that a drop hides no longer count (`TestADropEndsTheWaitForATablesObjects`). The wait itself stays, as the expected failure `TestALostWitnessStopsNoClusterThatKeepsSomeObjectsElsewhere`: it has the very set-up of `TestNoWriterStartsOnAnOlderCopyThatLacksAllOfTheNewestFiles`, so only one of them can pass.
To judge each table alone would pass a copy that lacks all of a new table. The fix was kept because the old bug was a loss, and this one is a stop that names its cause.

## The third attempt

The argument above, that the disks and the bucket are the same in both histories, was wrong. A copy from before the upload also lacks the archive's later segments, and the disks can know of those.
So from level 7 each tick names the newest segment by its number and checksum, at a cost of 14 bytes. A writer that starts reads the one that its log names last. If that is absent or another, the bucket has lost objects.
This takes the place of the lost witness as the reason to look for other programs' files, which ends both known issues: a lost witness beside a whole archive stops nothing, and a copy from before the crash is noticed.
The checksum lets a writer notice it after the others have written the lost end again. While the objects are absent, the writer also refuses commits that add files.

The plan was for a shorter chain to stop the cluster until an operator accepted the bucket, and to delete the witness's mark and the look at eight files. That was not built, for three reasons.
A lost last segment would need a person, where the writers now write it again. The mark also keeps a writer from going back after a move, before which no segment may be written. And a cluster at level 6 would have had no check at all.

**Left open.** A copy from the last 0.7 s, which is the time for a segment and the next tick, and the commits that a writer takes before its one read has been answered. Both need a store that has lost what it confirmed.

**Tests.** Both expected failures now pass, as does `TestAWriterThatStartsLateOnAnOlderCopyNoticesItToo`. The first now waits for that tick before its crash. `TestNoWriterStartsOnAnOlderCopyThatLacksAllOfTheNewestFiles` now runs on a real older copy.
