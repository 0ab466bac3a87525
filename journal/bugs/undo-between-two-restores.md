# An undo between two restores

**How it showed.** A model's random histories on real processes restored one backup twice, with deletes, undos and `--erase` in between. Seven of 29 ended wrong. Those that were looked into showed the first two of these faults. The third was found by reading the code.

- A restore repeated a delete, and the operator undid the repeat. The next restore repeated the delete again, and as final, so its rows were lost.
- A delete was undone, a restore gave that undo up, and the delete was then made final. After the next restore it could be undone again, which brought erased rows back.
- If that next restore went back to before the delete, it did not repeat it. It did name it.

**The cause.** A restore took the indexes in the undos for the whole truth. But an undo of a repeat names the repeat's index, while the earlier report has the delete under its first one. And an undo that a restore has given up may be overruled later.

**The fix.** The reports' `repeatedAt` leads from an undone repeat to its delete. An undo that was given up no longer counts once its order has become final.

**What is left.** If such a delete becomes final only because its window passes, a restore to before it still leaves it out, and names it. The operator has undone it once, and has never asked for its erasure.
The same holds even after `--erase` once a report lists the delete as undone, since every later restore takes that list over. Going forward to a state that has the delete, erasing it, and going back again thus brings its rows back, and names it. That is read from the code, and has no test.
