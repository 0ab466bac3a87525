# A leader that restarted during a move landed maintenance before a majority had recorded it

**Found** by a developer (a model) in the code, and then shown on processes.

**How it showed.** Three writers moved to a new bucket, which failed two of them. The third recorded the move, restarted, led, and landed a rollup. The other two were then started on the old bucket, which they did not refuse, and the rollup's query failed with `object_gone`.

**Cause.** [The wait for a majority](upload-before-a-move-is-recorded.md) was kept only by a process that had begun in a new place. After a restart its directory was at home there. A writer that joined with an empty directory knew of no move either.

**Fix.** A writer doubts its epoch until it has recorded its move, and says so in its pulses. A leader now appends no change and no step of a job unless the live writers with no doubt are a majority, or none doubts. That rests on nothing that the leader must remember.

**Wrong guess.** At first it held back every command. A cluster of rolled-back disks then did not halt while it had no bucket, which two tests showed.

**Cost.** When half of the writers restart, maintenance begins only once changes do: a few calls to the bucket later.

**Test.** `TestAWriterThatRestartsAfterRecordingAMoveAloneLandsNoMaintenance`.
