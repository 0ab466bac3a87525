# An undo withdrew the rows that it had brought back

**Found** by a tester (a model), in one of 130 random histories on real processes. After a reopen and some drops had been undone, a rollup lacked an hour whose raw rows had expired.

**How it showed.** The same orders lost nothing in 16 more runs. With the undo sent just as a rewrite uploaded its file, five of six chains lost the hour for good.

**Cause.** The undo of a reopen, or of a rollup that was set again after its drop, withdraws the files that are dated after that order. A job's output is dated before the first revocable delete
that touches it, but the log looked for that delete when the job landed. After an undo it was gone, so the copy of the old rows got the job's own date, and was withdrawn.

**Fix.** A job's output is also dated before the limit of any delete that came after its read and spares its input. To void the open jobs at the undo would throw away sound merges.

**Test.** `TestAJobThatLandsAfterAnUndoKeepsTheRowsBehindAShield`. The model of points had not found it, and still has no planted bug for it.
