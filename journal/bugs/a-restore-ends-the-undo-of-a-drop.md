# A restore ends the undo of a drop

**Who found it.** A tester of the standby.

**How it showed.** A table was dropped by mistake, and seconds later the cluster went back to a backup from after the drop, or was promoted with `--lose-the-rest`. `keelson undo` was refused, and the table had none of its 1,000 rows.

**The cause.** The undo of a drop, a reopen or a cutting delete puts back what the tables knew before the order, and so would have ended the restore's doubts. To prevent that, the restore made itself an obstacle to all such undos.

**The fix.** The restore puts each doubt into those saved records too, and is no obstacle. No entry changes its meaning, so this holds at level 7.

**The tests.** `TestAnEarlierDropCanBeUndoneAfterGoingBack` and `TestNoUndoEndsTheDoubtOfARestore`.
