# A delete during a copy was repeated on only a part of it

**Found** by a tester (a model), on real processes.

**How it showed.** A turbine was deleted while `backups copy` went through 150 files. The copy had 64 of its 150 points, and the command said that the delete's rows were left out.

**Cause.** Each batch repeats the deletes that its node knows of at that moment. Nothing went back to the earlier batches. An undo during the copy had the opposite effect.

**Fix.** After the last batch the command asks for all the deletes that a copy must repeat. It orders on the new table those that came after its first batch began. It fails if one that it has repeated is no longer among them.
To fail for any new delete would have kept a long copy from ever ending on a table that has frequent ones.

**Cost.** One more call, and an order on the new table for each such delete. The printed count of rows may include theirs, as the command says.

**Test.** `TestACopyFollowsTheDeletesAndUndosThatComeWhileItRuns`. No tester has tried the fix.
