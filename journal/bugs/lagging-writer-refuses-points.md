# A writer that lagged refused good points for good

**Found** by a tester (a model) of the core: `lagging-writer-refuses-points-for-good`. e50b777 has it too.

**How it showed.** A retention was lengthened, or a table dropped, and the leader confirmed that. A follower then answered a good point with 422, on which InfluxDB's clients drop it.
That was 15 of 30 writes with syncs of 0.3 s on the follower, and 3 of 100 with no fault.

**Cause.** Each line is judged by the writer's own copy of the policies. The log checks the lines that pass, and never sees the others.

**Fix.** Before a policy turns any line away, the writer makes one linearizable read, and judges the text again. If the read fails, the answer is 503.

**Cost.** A request with such a line takes a round trip to the leader, and is parsed twice. Others cost nothing more.

**Test.** `TestAWriterThatLagsTurnsNoLineAwayForGood`.
