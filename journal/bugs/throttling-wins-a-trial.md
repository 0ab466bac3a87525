# A throttling that all writers shared still cost a term now and then

**Found** by a tester (a model), after [the first fix](luck-wins-the-lead.md): `shared-throttling-still-moves-the-lead` failed 1 run in 4.

**Cause.** The leader's runs had the time of a follower's luckiest pass, and one that ran out of it counted as four failures or more. The test of significance took those for independent.
Against a spotless pass, a leader with half of its calls throttled lost 19 and 38 matches of 40.

**Fix.** Once the store has throttled a call of the leader's trial, the count starts again. Each run then has its own time, and counts once.

**Cost.** A leader whose reads alone are throttled gives way after 6.7 s, where it took 3.4.

**Tests.** `TestASpotlessPassWinsNoLeadFromAThrottledLeaderThatGetsThrough`. `TestReadsThatAreThrottledForTheLeaderAloneMoveTheLead` guards the cost.
