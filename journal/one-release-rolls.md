# Only the last release shares a cluster

**Problem.** Each program that may be a peer is one more set of messages and timings to think of. b27aac5c could still share a cluster with this build, and a test excused a refusal that its readers turned into an unknown outcome.

**What was left of it** was small: a field of each heartbeat that only its leaders read, an exception in the comparison of settings, and that excuse. All three are gone.

| Option | Result |
|---|---|
| Delete those, and only say so in the manual | A b27aac5c leader would hold back its jobs beside a new writer that is in doubt, and nothing would say why. |
| **Refuse its calls** | The first writer that is rolled stays apart, the old majority serves on, and the old nodes log the reason. It costs one comparison in the handshake. |
| Stop serving level 6, and convert it | It would delete some 40 gates, and force an outage on a cluster that ad291e16 runs at level 6. That release allows it, so it must roll. |

Level 6 is still served. The tests that roll from it now found the cluster with b27aac5c, roll that to ad291e16, and go on as before. `TestAWriterTakesNoCallFromTheReleaseBeforeTheLast` shows the refusal, and the way past it with every node stopped.
