# The machine's pauses failed the tests that count elections

**Found** by CI: `TestTheLeadStaysPutWhenEveryWriterIsSick/bucket_403` went from term 2 to 3, for the reason `silence`. `TestASickLeaderLosesTheLeadOnce` had failed in the same way on a loaded host.

**Cause.** The leader's whole process stood still for 94 ms. It logged nothing and answered no probe meanwhile, while the other nodes did. It had asked its followers for 51 ms.
The writers' logs of that run show eleven more silences of 20 to 80 ms, and the host is a virtual machine that loses cores to its hypervisor. That this one pause was the host's is likely, and was not measured.
The promises let such a pause cost an election, and [no wait avoids that and keeps the failover](../no-fix.md#a-leaders-first-short-pause-costs-a-term). So the tests blamed their own fault for one that they had not injected.

**Fix.** Writers have a setting, `--min-silence`, which users on shared machines need anyway. The six tests start their clusters with 500 ms, play once, and have their first assertions back. Their faults, loads, times and seeds are unchanged.
A longer wait hides short silences of the product's own making, so each has a twin of the same name in the simulator, with the default wait.

The setting was first allowed up to 1.5 s, which every chain of timers permits. The new script refuted that: in one seed of ten a change that waited for the failover got an unknown outcome, since it waits for just 1.5 s. So the most is 1 s.
It also showed that a pause of 950 ms still moves the lead, by a handover for `sick: cpu`. That is by design, and the manual says so.

**Checks.** These were made by the author, on four cores of a crowded host.

| Build | Result |
|---|---|
| Unchanged | All 15 cases of the six tests passed. They passed in a run of all tests too, at a load average of up to 170 on 32 cores. |
| A leader steps down, once in its process's life, if any peer is in trouble | All 15 failed in their first run, each at its count of terms or leaders. |
| A leader sends nothing for 200 ms in every 5 s | All six twins failed. This plant is among the long tests. |
| Every writer of the random seeds waits 1 s | 200 seeds kept every promise. |

The six have not been counted at the default wait on an idle machine. `-min-silence 40ms` plays them so.

## The replay that this replaced

It was in the sixth release, and commits cf145d5f and 54ed26cf have its code. One thread for each core recorded when the kernel let it wait.
An election failed a test at once, unless that record might explain it:

| The term's reason | What the record must show |
|---|---|
| `silence`, `step-down` or `no majority` | Cores were withheld for 20 ms between the last work of the old term and the start of the new. |
| `sick: cpu` | They were withheld for 500 ms of the last 3 s. |
| Any other, or none | Nothing excuses it. |

Such a run was spoiled. It still had to keep every promise, and the script was then played again on a new cluster, up to three runs in all.

**The first attempt was weaker.** It let a run pass with an explained election. A reviewer (a model) that had not written it planted six bugs, and 12 of 55 runs let one through.
The record was wide enough to explain an election in 4 to 75% of all moments, and the nodes' own use of the cores adds to it. The reviewer wrote the replay, under which 8 of 8 runs with a planted election failed. The first author read that patch.

**Why it went.** It was a rerun. If the record excuses 75% of all moments, a bug that causes an election in half of all runs passes 76% of the time, where it had passed 50%.

**What else was weighed.**

- A longer first wait by default would remove the cause up to its length, and break the failover of 70 ms that other tests hold.
- Pausing the leader beforehand would teach it a long wait. That changes the script, and hides short silences of the product's own making on a quiet host too.
- The leader's own report of its pauses would let a product that blocks itself excuse itself.

**A wrong guess.** The first rule took `step-down` for the sign of a long pause. But a leader that is deposed in 100 ms and wins again gives that reason too.
