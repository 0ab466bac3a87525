# Undoing a delete kept every series' windows from being taken back

**Found** by a tester (a model): `undo-delete-loses-other-series-windows`.

**How it showed.** One turbine was deleted by mistake, after its raw rows had gone. With `--undo-delete`, `take-back` left all of those windows, so the other turbines lost theirs too.

**Cause.** The newest checkpoint's windows lack the series that is wanted back, and must not replace any that have it. They were left even where the cluster had nothing.

**Fix.** They are treated like the windows that a delete cuts: taken back wherever no file of the chain reaches into them, named, and not called whole.

**What is left.** The undone series returns only [from an earlier checkpoint](undo-leaves-windows-unnamed.md#putting-them-back). A window of which the cluster has some rows keeps only those.

**Cost.** None.

**Test.** `TestAnUndoKeepsNoOtherSeriesOfARollupFromBeingTakenBack`.
