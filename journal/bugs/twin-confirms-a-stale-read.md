# A writer that ran twice confirmed a stale read

**Found** by a model's review of consensus, by reading.

**How it showed.** In the simulator. A leader is cut off with B. B is taken for dead and started elsewhere from a copy of its disk, which elects C through the ledger. The
first B never restarts, and goes on confirming the old leader's reads, as `linearizable` and with a small staleness.

**Cause.** Every rule against an old disk was in the restart. A read needed only a majority, and two majorities may share nothing but the id that runs twice.

**Fix.** A read needs the evidence of a save: the heartbeats of a strong quorum, or those of a majority and then a look at the ledger (`trust.Reads`).
A lease would have put a clock under linearizable reads. Riding on the ledger's writes, five a second, would have made every reader change its source.

**Cost.** A bare majority reads the ledger up to 20 times a second, a read there takes a trip to the bucket, and with no bucket it confirms none.
Looks that failed were at first repeated every 200 ms, which took a throttled cluster past its budget of requests. They now back off to one a second.

**Tests.** `TestAWriterThatRunsTwiceConfirmsNoStaleRead`; in Spin, `TestTwoProcessesOnCopiesOfOneDisk`.
