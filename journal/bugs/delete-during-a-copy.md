# A delete during a copy was repeated on only a part of it

**Found** by a tester (a model), on real processes.

**How it showed.** A turbine was deleted while `backups copy` went through 150 files. The copy had 64 of its 150 points, and the command said that the delete's rows were left out.

**Cause.** Each batch repeats the deletes that its node knows of at that moment. Nothing went back to the earlier batches. An undo during the copy had the opposite effect.

**Fix.** After the last batch the command asks for all the deletes that a copy must repeat. It fails if one came after a file was copied that it may reach, or if one that it has repeated is no longer among them.

**A wrong fix.** At first the command ordered such a delete on the new table. A tester (a model) showed that this took confirmed points which clients had written there meanwhile. No delete can be confined to the copied files, so the command now deletes nothing.

**Cost.** One more call. After such a failure the new table still has those rows, and the operator must delete them or copy again.

**Test.** `TestACopyNamesTheDeletesAndUndosThatComeWhileItRuns`, which also checks that a write to the new table stays.
