# An undo on the way forward was called too late

**Found** by a tester (a model): `undo-on-the-way-forward-is-called-too-late`.

**How it showed.** It was refused 46 s into a grace of 15 minutes.

**Cause.** A file that the latest state did not know was taken for deleted, and a state that went back knows none of the later ones.

**Fix.** In another epoch only a file that is absent, or whose tombstone is due, is too late.

**Cost.** None.

**Test.** `TestAnUndoOnTheWayForwardIsNotTooLate`.
