# "Adopted before" was said of rows that the table lacked

**Found** at 13e2537 by a tester (a model): `adopt-into-another-table-says-adopted-before`, `adopt-after-going-back-adopts-nothing`, `adopt-straight-after-a-drop-adopts-nothing`.

**How it showed.** The command exited 0 with an empty table: for another table, after a restore, and straight after a drop.

**Cause.** A condemned original was put down to the run's own table, and a file counted as live while a drop hid all of it.

**Fix.** A claim has the table of its tombstone, or none, and only the run's own gives that answer. A run waits for a pending drop, by an error that its client repeats for 30 s.

**Cost.** After a restore, an original that the lost history had condemned must be copied to another key, since a DELETE of it may be on its way.

**Test.** `TestAMergedOriginalWasNotAdoptedBeforeIntoAnotherTable`, `TestWhatALostHistoryMergedWasNotAdoptedBefore`, `TestNothingWasAdoptedBeforeIntoATableThatIsBeingDropped`.

**Not tried.** By the code, a drop frees its originals only while it is among the 100,000 deletes that are remembered.
