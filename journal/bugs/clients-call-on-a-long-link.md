# The Go client's long calls failed on a long link

**Found** by a developer (a model), as the twin of [the relay's](relay-waits.md).

**How it showed.** On a round trip of over 1 s, every call that took over 1.5 s failed with a lost connection.

**Cause.** A ping had 1 s for its answer.

**Fix.** A ping has 1 s, or one and a half times what its connection's dial or first reply took, up to the longest round trip. HTTP/2 has one limit for all nodes, so the connection keeps this one itself.

**What failed.** Pinging as the relay does. A call then left every frozen node after 1.9 s, where 1.5 s is documented. A second reader (a model) found that.

**Cost.** A call leaves a far node that freezes up to 0.6 s later. If a link grows long, the calls on its open connection still fail, once.

**Tests.** `TestAClientsLongCallSurvivesALongLink`, `TestACallSoonLeavesANearNodeThatFreezes`. The first slept in each write, so its link got longer with each frame. It now has a true delay, and runs in fake time.
