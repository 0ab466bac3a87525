# The size of the code that decides the lead

## The problem

The [redesign](lead.md) was to leave less of this code than the first release had. **It has more: about 555 lines against 471.**

## The count

Lines that are not blank, comments, or part of a package or import clause. Both sides count their files on elections, handovers
and health whole, and the rules and durations that stand elsewhere. Neither counts calls or fields in other files, or the trial of maintenance.

| | Files | Elsewhere | Total |
|---|---|---|---|
| First release (fdb6678) | `voter/{election,handover,health,patience}.go`: 438 | `abdicateIfStuck` and its durations: 23; successors in the pulse: 10 | 471 |
| Kept design (00a477e) | `lead/*.go`: 236; `voter/{election,handover,health}.go`: 290 | `timers`: 17 | 543 |
| Small design (on 00a477e) | the same: 449 | `timers`: 15 | 464 |

Both were measured at 00a477e. Later fixes bring the kept design to 557, and the small one, as committed in 4f6634a, to 478.
The kept design also judges maintenance, the ledger and links, which the first release did not.

## Merging

26e578c took out 33 lines and no rule. A leader and a follower now rank candidates with one function, a follower has one timer
for its links and not one for each, and the meter and the election keep less state.

## Removing rules

Each was switched off alone, on three simulated writers with five seeds. Each cell is the median.

| Fault | With every rule | Rule removed | Without it |
|---|---|---|---|
| Only the leader's links are 30 kB/s, and it has a change of 20,000 files | A gap of 2.6 s, 1 term | Link timing | Nothing saved in 30 s |
| The leader's heartbeats get through, and its entries do not | A gap of 2.1 s, 1 term | The rest after giving up | Nothing saved in 30 s, 28 terms |
| Whoever leads pauses for 120 ms, 24 times, 5 s apart | 1 term | Learned patience | 24 terms |
| Whoever leads has a load of 2, for 2 minutes | 6 terms | The cool-down | 76 terms |

## The small design

It drops link timing, the cool-down, learned patience and the long wait among starved writers. Without the first two alone it had 486 lines.
It keeps the rest after giving up, without which the first fault also costs 22 terms. It is commit 4f6634a, which the next reverts.

| | Kept | Small |
|---|---|---|
| Lines | 543 | 464 |
| The four faults above | 2.6 s, 2.1 s, 1 term, 6 terms | Nothing saved in 30 s, 2.1 s, 24 terms, 76 terms |
| Scripted tests of the voter that fail | None | `ALeaderWhoseOwnLinksAreNarrowGivesWay`, `PatienceFitsTheJitterSeen`, `TheCoolDownDoublesWhileTheLoadFollowsTheLead` |
| Fault tests on real processes that fail, in two runs | None, then `CountsHoldIfACompactorDiesAfterItsUpload` (cause not found) | None |
| Failures in 2,000 seeds | 1 (seed 711, a late rollup) | 0 |

The runs on real processes were at earlier stages of each design, except for the small one's second. In six other runs of those seeds,
while fixes were landing, the kept design failed 0, 0, 0, 1, 1 and 0. In two, the small one failed 1 and 0. So the seeds do not tell the two apart.

## The choice

We kept the larger design. The small one leaves a healthy majority with no service behind a leader with narrow links, and elects
at every hiccup. Only scripted tests show that: neither the seeds nor the real processes missed these rules.
