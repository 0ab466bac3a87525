# A window was called whole without its forecast

**Found** by a tester (a model): `restore-calls-a-window-whole-without-its-forecast`.

**How it showed.** It counted 50 of 100 points, and no `vouch` command named it.

**Cause.** Doubts were clipped to the present.

**Fix.** The future part of each file that is given up is doubted and printed, as a range of its own.

**Cost.** More ranges to vouch for. The times of points that no state shows, as behind a hole, are still doubted only up to the present.

**Test.** `TestPointsAheadOfTheClockThatAreGivenUpAreDoubted`.

The model of points had the same bug: it forgot a lost point that lay ahead of the restore, and demanded that its window be called whole. It now demands the opposite.
