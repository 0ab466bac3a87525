# A rollup that expired before its raw points had those above it refused

**Found** by the checker of whole clusters, and by a tester (a model) with live points.

**How it showed.** With raw rows, hours and days in a chain, and hours kept for less long than raw rows, a total was refused: two tables "may each hold points that the other lacks". The days were whole.

**Cause.** The fix for `vouch-lets-an-empty-rollup-hide-the-history` doubts a rollup that is not frozen where raw points have gone and another rollup has rows. It passed that doubt up the chain. But hours that expire first never freeze, and the days that were made from them counted as the other rollup.

**Fix.** A rollup is no witness against one that it is made from. Doubt passes upward only within windows that the source's frozen ones touch. Elsewhere the upper rollup is judged by its own. The first suspects, `sealApart` and `thinnedForGood`, had no part in it: a dump of the planner's records at a refusal showed no widened window.

**Cost.** After a vouch, the first window of a late rollup over such a source is believed just as that of a late rollup of raw rows is.

**Tests.** `TestARollupThatExpiresBeforeItsSourceCausesNoRefusal`, `TestARollupHasMissedNothingThatThoseAboveItHold`. `TestAVouchLetsNoLaterChainHideAnEarlierRollup` guards the earlier fix. A first test with all raw rows expired passed without the fix.
