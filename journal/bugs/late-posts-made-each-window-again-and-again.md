# Late posts made each window again and again

**Found** by a model that traced a collapse, with the case `late-posts-make-each-window-again-and-again`.

**How it showed.** With gateways up to 25 s behind, the same points cost 1.91 times the processor time and 3.64 times the uploads.

**Cause.** A window counted as quiet after as long as its last job took, which is mostly under a second. Each revision removes files, so every fold above counted all of its windows again.

**Fix.** A window is quiet after 3 s. A fold above leaves a window unread while that is dirty, and for 6 s after a late revision, and meanwhile counts nothing again. Once it has summed a window, late points are added to that, however many they are.
The case now gives 0.95 and 1.30 times.

**Wrong guess.** To withhold only the dirty windows left the moment after each forced revision, in which the fold above read rows that the next post outdated.
To stop the whole fold while any window below is dirty was not built: a steady trickle would leave an hour unread until it is due.

**Cost.** A second late post is counted up to 3 s later, and a window with a steady trickle every 30 s. A point that overwrites another still makes the fold above count again.

**Tests.** `TestGatewaysThatCatchUpOneByOneCostAWindowFewRevisions`, `TestAMinuteWhosePostsKeepComingCostsTheFoldAboveNoRecount` and `TestLatePointsAreAddedOnceTheFoldAboveHasTheirMinute`.
`TestTiersWhosePointsComeLateEndWithTheSumOfTheRawTable` draws late points, overwrites, deletes and changes of leader under three tiers.
