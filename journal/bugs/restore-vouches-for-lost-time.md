# A restore vouched for the time that it had lost

**Found** by a tester (a model).

**How it showed.** `take-back-leaves-rows-and-calls-the-hour-whole`: an hour counted 30 of 60 confirmed points, and was called whole.

**Cause.** A restored state knows nothing of the points that came after it, so nothing marked their windows.

**Fix.** A restore records a loss in every raw table, from the source's time less the rollups' delay until now. An order of `take-back` does the same for the span of an
object that is not taken back, which covers late points. The raise to level 4 vouches for no past time in a cluster that has been restored.

**What failed.** Doubting a rollup's object only where the restored retention is past would spare most windows. But the lost history may have shortened that
retention.

**Cost.** Level 4. After every restore, `wholeUntil` stops at the lost time until `keelson policy vouch`. Late points have [their own entry](restore-vouches-for-a-late-point.md).

**Test.** `TestARestoreStopsVouchingForTheTimeThatItLost`, `TestAnObjectThatIsLeftBehindKeepsItsWindowsFromBeingWhole` and
`testdata/level3/restore-loses-the-present.txt`.
