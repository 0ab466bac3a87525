# The machine's pauses failed the tests that count elections

**Found** by CI: `TestTheLeadStaysPutWhenEveryWriterIsSick/bucket_403` went from term 2 to 3, for the reason `silence`. `TestASickLeaderLosesTheLeadOnce` had failed in the same way on a loaded host.

**Cause.** The leader's whole process stood still for 94 ms. It logged nothing and answered no probe meanwhile, while the other nodes did. It had asked its followers for 51 ms.
The writers' logs of that run show eleven more silences of 20 to 80 ms, and the host is a virtual machine that loses cores to its hypervisor. That this one pause was the host's is likely, and was not measured.
The promises let such a pause cost an election, and [no wait avoids that and keeps the failover](../no-fix.md#a-leaders-first-short-pause-costs-a-term). So the tests blamed their own fault for one that they had not injected.

**Fix.** The product is unchanged, and so are the tests' faults, loads, times and seeds. One thread for each core now records when the kernel let it wait (`fault.Machine`).
An election fails a test at once, unless that record may explain it:

| The term's reason | What the record must show |
|---|---|
| `silence`, `step-down` or `no majority` | Cores were withheld for 20 ms between the last work of the old term and the start of the new. |
| `sick: cpu` | They were withheld for 500 ms of the last 3 s. |
| Any other, or none | Nothing excuses it. |

Such a run is spoiled. It must still keep every promise, and the script is then played again on a new cluster. A test passes only on a run with no extra election, as before, and fails after three spoiled runs.
Two scripts now pick their follower anew for each step, since the lead may have moved.

**The first attempt was weaker.** It let a run pass with an explained election. A reviewer (a model) that had not written it planted six bugs, and 12 of 55 runs let one through.
The record was wide enough to explain an election in 4 to 75% of all moments, and the nodes' own use of the cores adds to it. The reviewer wrote the replay, under which 8 of 8 runs with a planted election failed. The first author read that patch.

**What it gives up.** This is a rerun, though only after a measured pause. A bug that causes an election only now and then gets another run if that falls into a pause. One that always does is always caught.
The simulator has no such host, and its scripts allow no election at all: `TestTroubleThatAllShareMovesNothing`, `TestOneBadLinkCausesNoElection`, `TestRestartingAFollowerCostsNoTerm` and `TestABucketThatThrottlesEveryoneMovesNoLead`.

**What else was weighed.**

- A longer first wait would remove the cause up to its length, and break the failover of 70 ms that other tests hold.
- Pausing the leader beforehand would teach it a long wait. That changes the script, and hides short silences of the product's own making on a quiet host too.
- The leader's own report of its pauses would let a product that blocks itself excuse itself.

**A wrong guess.** The first rule took `step-down` for the sign of a long pause. But a leader that is deposed in 100 ms and wins again gives that reason too.

**Tests.** `TestOnlyAPauseThatTheMachineWasSeenToMakeExplainsAnElection` bounds the excuse. On real processes, the leader was bound to one core, which a real-time thread then took for 120 to 320 ms.
The old test failed its one run, and the record explained the election in 3 of 3. With the leader stopped by a signal for as long, so that no core was withheld, the test failed 3 of 3.
