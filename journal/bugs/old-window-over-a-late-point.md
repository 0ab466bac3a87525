# `take-back` put an older window over a late point, and named nothing

**Found** by a tester (a model): `take-back-puts-an-old-window-over-a-late-point`.

**How it showed.** A rollup was cleared and its table dropped by mistake, and two more points were confirmed after the newest checkpoint. After the undo the table had them, and the rollup's frozen window did not.

**Cause.** A frozen window was taken to have refused every later write, but a cleared rollup refuses none. The points were added while the window was still open, so nothing was said of them.

**Fix.** A write that no checkpoint has is named if it lies in a window that is to be put back, like one that is added to a frozen window. `policy reopen` then has it counted.

**Not chosen.** Making the window again from the raw rows. Nothing shows whether all of them are back, and the window may be the only record of the rest.

**Cost.** None.

**Test.** `TestAPointThatIsNewerThanTheWindowPutOverItIsNamed`.
