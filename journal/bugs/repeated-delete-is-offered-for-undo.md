# `history` offered to undo a delete that a restore had repeated

**Found** by a tester (a model), by reading.

**How it showed.** A live undo refuses such a delete.

**Cause.** The fork was noted before the restore gave its own orders.

**Fix.** It is moved past them.

**Cost.** None.

**Test.** `TestNoUndoIsOfferedOfADeleteThatARestoreHasRepeated`.
