# A lagging writer made an undo give up

**Found** by the model that built the live undo.

**How it showed.** Each switch was refused, since a write had landed after the redo's last entry.

**Cause.** Each node held its own clients back once it had applied the drain. One that lagged went on passing writes to the leader.

**Fix.** The leader holds those changes back too, for up to 2 s from when it applies the drain. To have the log refuse them would have needed a level, and would have failed writes.

**Cost.** The leader decodes each change once more during a drain.

**Test.** `TestAnUndoOutrunsAWriterThatIgnoresEveryDrain`, now on the real consensus. Its first form had no leader, and put a write before every switch.
