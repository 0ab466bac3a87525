# A throttled leader loses a match by chance

**Fixed.** It cost one needless handover.

**Found** by a run of the quick tests on two cores, in which `TestASpotlessPassWinsNoLeadFromAThrottledLeaderThatGetsThrough` failed.

**How it showed.** The bucket throttles half of all calls, and a follower has a spotless pass from just before that. The leader should win all 40 matches against it. It lost one in 13 of about 2,650 runs. At e654b57 it did so in 6 of 2,248, so the offers in trials may have made it more frequent.

**Cause.** We had guessed at a long run of throttled calls, and that was wrong. In both lost matches that we traced, the leader had seen no throttling at all. Its first two rounds were cut off after half a second, which the follower's
never are, and each of the four runs that were cut counted as five failures.

**Tried.** Weighing slow failures as before the offers did not help: 22 of 2,233 runs failed. There was no time to try a stricter bar, which would also keep a faulty leader for longer.

**Fix.** The cut is deleted. A run is silent once it has stalled, on the leader as on a follower. A leader whose calls hang gives way after about 4 s, which is within the promised 5.

**Tests.** That test demands no lost match. `TestALeaderThatIsMerelySlowerMatchesAQuickPass` shows the cause without chance.
