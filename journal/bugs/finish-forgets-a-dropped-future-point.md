# The finish forgot a future point that a drop had left uncounted

**Found** by the model of points, in seed 4001749 of the histories that are raised from level 3.

**How it showed.** At level 3 a point was saved for a time after the finish, and its table was dropped before a cleared rollup had counted it. The rollup was set again,
and another point came for that window. It was called whole without the dropped point. At level 4 throughout, the drop records that loss.

**Cause.** `guessGone` took a rollup's short windows for losses only in the past.

**Fix.** It does so at any time.

**The wrong guess** was that a fix must tell these from the future windows that a drop froze and that then took points. Level 3 calls both short for good, and one window may be both.

**Cost.** Those windows are counted again after the finish, but need `policy vouch` to be whole, as the past ones do.

**Test.** `TestTheFinishKnowsOfAFuturePointThatADropLeftUncounted`.
