# An undo swapped a sound file for a lost object

**Found** by a tester (a model). The last release has it too.

**How it showed.** A delete rewrote a file of 100 rows into one of 90. The bucket lost the old object, which no live file needed. The undo succeeded, every query of the table failed, and after the grace the file with the 90 rows was deleted.

**Cause.** An undo trusted the log that the returning files were within their grace, and asked the bucket only for kept originals and for uploads that were never listed.

**Fix.** It reads the last byte of each file that returns at the times of a withdrawn one, and refuses if that is absent. A withdrawn file of a rollup stands for its whole windows. The dry run does the same.
To check every returning file was rejected: one lost object would then keep all of a dropped table from returning, where no readable row is at stake.

**Cost.** One read for each such file, 64 at once, in the dry run and again while the tables' maintenance is frozen. Another program's file at those times must have its object in this bucket too.

**Left.** Damage that keeps an object's size is not noticed, nor is a loss after the check.

**The fix went too far, and not far enough.** The next tester (a model) showed both on real processes.
A rollup's lost object refused the undo of sound raw rows, though `drop-file` has such windows made again. They are now passed over, unless they are frozen or the rollup is cleared.
And `restore --undo` still swapped in an object that was cut short. It now compares the sizes in the listing that it already takes.

**Tests.** `TestAnUndoReplacesNoSoundFileWithALostObject`, `TestALostObjectThatReplacesNothingStopsNoUndo`, `TestALostObjectOfWindowsThatCanBeMadeAgainStopsNoUndo`, `TestAnUndoReplacesNoFrozenWindowWithALostObject` and `TestARestoreThatUndoesBringsBackNoObjectThatIsCutShort`.
