# A throttled leader loses a match by chance

**Open.** It costs one needless handover.

**Found** by a run of the quick tests on two cores, in which `TestASpotlessPassWinsNoLeadFromAThrottledLeaderThatGetsThrough` failed.

**How it showed.** The bucket throttles half of all calls, and a follower has a spotless pass from just before that. The leader should win all 40 matches against it. It lost one in 13 of about 2,650 runs. At e654b57 it did so in 6 of 2,248, so [the offers in trials](../../internal/maintenance/rehearsal.go) may have made it more frequent.

**Likely cause**, not traced. A match ends as soon as the leader's tally looks worse than luck, and a long enough run of throttled calls does.

**Tried.** Weighing slow failures as before the offers did not help: 22 of 2,233 runs failed. There was no time to try a stricter bar, which would also keep a faulty leader for longer.

**Test.** That test reports one lost match of 40 as this bug, and still fails on two.
