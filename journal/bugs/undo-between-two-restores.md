# An undo between two restores

**How it showed.** A model's random histories on real processes restored one backup twice, with deletes, undos and `--erase` in between. Seven of 29 ended wrong. Those that were looked into showed the first two of these faults. The third was found by reading the code.

- A restore repeated a delete, and the operator undid the repeat. The next restore repeated the delete again, and as final, so its rows were lost.
- A delete was undone, a restore gave that undo up, and the delete was then made final. After the next restore it could be undone again, which brought erased rows back.
- If that next restore went back to before the delete, it did not repeat it. It did name it.

**The cause.** A restore took the indexes in the undos for the whole truth. But an undo of a repeat names the repeat's index, while the earlier report has the delete under its first one. And an undo that a restore has given up may be overruled later.

**The first fix** followed the reports' `repeatedAt` from an undone repeat to its delete, and let an order to erase overrule an undo. It still inferred, and left the case in which a window passes, since that is no order.

**The model.** `TestManySecondThoughts` undoes, erases, lets windows pass and restores back and forward, four to seven times in a history. After each restore it checks the rows, and which deletes can be undone.
With the first fix, 35 of its first 200 seeds failed. Some showed faults that nobody had thought of:

- A restore to a state from after the undo brought erased rows back, since it repeated only the deletes that came after its source. `backups copy` did the same.
- An undo in one history did not count for the delete's repeat in another, which a restore then made final.

**The fix.** The last word on a delete counts. A restore whose source obeys an undone delete records that as `revived` in its report. The next restore, or promotion, sees what became of each: it is still open, the epoch has an undo of it, or else it is final.
It is then `overruled`, which every later report passes on, with all that a repeat needs. Every list knows a delete by its first index. With that, 3,000 seeds have passed.

| Other option | Against |
|---|---|
| Repeat whatever is final in the cluster that is ended | It is the simplest rule. But after `--undo` of a final drop, a look at the old history and the way back would drop the table again, with all that was written since. |
| A restore that gives an undo up cancels it | A state from between a mistake and its undo is often restored by chance, and the operator then goes back further just to get those rows. |
| Compare the index at which a delete became final with that of its undo | It needs nothing in the report, but a state forgets a delete after 100,000 more. |

**What failed.** The first version took an order to erase from any epoch as proof that a delete was final, though `--undo` had come since. One seed in 200 found that.

**What is left.** `--undo` of a delete that was final already stays the last word, even after a restore to a state that obeys that delete. The operator has asked for those very rows, and each restore that brings them back says so.
If a source from an earlier epoch has forgotten whether it obeys an overruled delete, the restore names that delete and does not repeat it.
