# The finish forgets a future point that a drop left uncounted

**Open.** Found by the model of points, in seed 4001749 of the histories that are raised from level 3.

**How it shows.** At level 3 a point is saved for a time after the finish, and its table is dropped before a cleared rollup has counted it. The rollup is set again,
and another point comes for that window. It is called whole without the dropped point. At level 4 throughout, the drop records that loss.

**Cause, by reading.** `guessGone` takes a rollup's short windows for losses only in the past. Level 3 also marks short the future windows that a drop froze and that
then took points, and those must become whole.

**Not tried.** A fix has to tell the two apart, perhaps by the index of the drop and of the files in the window.

**Test.** `TestTheFinishKnowsOfAFuturePointThatADropLeftUncounted` is expected to fail.
