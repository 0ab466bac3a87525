# The Go client's long calls failed on a long link

**Found** by a developer (a model), as the twin of [the relay's](bug-relay-waits.md).

**How it showed.** On a round trip of over 1 s, every call that took over 1.5 s failed with a lost connection.

**Cause.** A ping had 1 s for its answer.

**Fix.** The client and the relay now ping alike: after 250 ms, with the longest round trip for the answer.

**Cost.** A call leaves a frozen node after 1.9 s, in place of 1.5 s. An idle connection has four pings a second, in place of two.

**Tests.** `TestAClientsLongCallSurvivesALongLink`, `TestACallLeavesASilentNodeWithinTwoSeconds`. The first slept in each write, so its link got longer with each frame. It now has a true delay, and runs in fake time.
