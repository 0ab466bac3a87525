# The top tier landed with the sums of a job that never landed

**Found** by a tester (a model): with three busy tiers, one late point and a slow upload, the top window counted 32,000 of 32,001 points for good, and was called whole. A delete in place of the point left it counted.

**Cause.** A window that is made ahead sums the outputs of the job below before they land, and then compares a listing with what it summed. It took that from a field which any later job of the window below overwrites. So it passed with the second job's files and the first job's sums, and moved its input index up to the present.

**Fix.** The follower keeps what it summed, and follows new keys only from that same job. One value, `summed`, now gives a result all that it says of its inputs, for plain jobs, additions and windows that are made ahead.
Nothing tells which stored windows are wrong, so the raise to level 8 makes every window of a rollup of a rollup again, where its source is left.

**Cost.** None in the running job. After the finish each upper tier is read and written once more. Until then queries read the tier below, and that tier's retention waits. [Its first form refused some queries](finish-refuses-history-behind-a-new-retention.md). A window whose source has expired cannot be mended.

**Test.** `TestTheTopTierLandsNoSumsOfAJobThatWasThrownAway` and `TestTheRaiseToEightMakesAgainTheUpperWindowsWhoseSourceIsLeft`. Without the fix, `TestTiersThatAreMadeAheadEndWithTheSumOfTheRawTable` fails in 12 of its 100 seeds.
