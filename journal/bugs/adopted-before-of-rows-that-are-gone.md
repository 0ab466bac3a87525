# "Adopted before" was said of rows that were gone

**Found** by two testers (models): `adopted-before-though-expired-or-lost`, and a lead about forgotten deletes.

**How it showed.** `adopt` exited with 0 and added nothing, after a wrong retention had been put right, after the loss of a merged file, or 100,000 deletes after a drop. If only an earlier delete was forgotten, its rows returned.

**Cause.** A kept original counted as living on unless a remembered drop said otherwise.

**Fix.** It now needs a file of its table within its span, or a retention or a delete that takes all of that span. Otherwise it is refused, with the advice to copy it. It is not adopted again, since its rows may have been corrected or rolled up. A dropped original is refused too if a delete since its adoption may be forgotten.

**Cost.** One look into the catalog for each such original. An original is also refused if deletes by tag have emptied its whole span.

**A second fix.** Other rows within its span passed for its own, since nothing records which file holds the rows of a merged original. But a table records the times at which it has lost rows. An original is now refused if those reach the part of its span that the retention keeps, even if the loss was another file's.

**Test.** `TestWhatItsTableLacksWasNotAdoptedBefore`, `TestWhatItsTableHasLostAmongOtherRowsWasNotAdoptedBefore`, `TestAnOriginalThatHasExpiredAmongOtherRowsWasNotAdoptedBefore`, `TestAForgottenDropGivesNoAdoptedBefore`, `TestTheRowsOfAForgottenDeleteDoNotReturn`.

**A third fix.** Another program's commit could remove an original, or the file that its rows had been copied to, and left no trace. From level 6 a table records the times and the index of each such commit, once it may concern adopted rows. It keeps 64, and then joins the oldest. A swap counts too, since nothing says that it keeps the rows. What left the catalog at level 5 is [refused anyway](adopted-before-with-other-flags.md).
`TestWhatACommitHasRemovedAmongOtherRowsWasNotAdoptedBefore` and `TestWhatACommitHasRemovedAfterARewriteWasNotAdoptedBefore` failed without it.
