# A writer of an ended cluster blamed its bucket

**Found** by a run of all tests, in which `TestWritersThatStartInTheMiddleOfARestoreConfirmNoCommit` failed. It had passed in the runs before.

**How it showed.** A writer that started in the middle of a restore refused a commit as `Unreachable`, "looking for the objects of the newest files". Its status rightly said that a restore had ended the cluster. Nothing was confirmed.

**Cause.** A restore deletes the witnesses. A writer whose log names no segment of the archive yet then takes the bucket for an older copy, and that refusal came first. Whether a tick had named a segment depended on timing.
That this was the way in is inferred from the code and from a warning that the log lacks. The test below sets the state directly, and gets the same refusal.

**Fix.** A writer of an ended cluster gives that reason, whatever the bucket lacks.

**Test.** `TestWritersThatMissObjectsInTheMiddleOfARestoreBlameTheRestore`.
