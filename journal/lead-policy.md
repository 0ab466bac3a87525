# One policy for the lead

## The problem

The rule of [lead.md](lead.md) did not converge. It went from 14 mechanisms to about 24, and in the overload that it was built for it did worse than
the first release. A leader with no bucket led on beside writers that were 30% throttled. A starved one led on for 10 minutes after two faults
that had ended. Nothing was elected on links with a round trip of 0.8 s. And a follower's trial really deleted objects.

## Why the last rule grew

It compared unlike things, and each false verdict was answered by making the successor prove more.

| It compared | So it went wrong when | And was given |
|---|---|---|
| The leader's *real* job with a follower's *rehearsal* | A fault had ended, or no rehearsal showed it | Two passes after a failure, half the time for each step, a bar of 5 minutes for a pass not made good, a failure known by its text, and real deletes |
| The leader's wait for the ledger with followers who never wait for it | The ledger was slow for all | Nothing yet: 8 terms in 45 s |
| The leader's longest run of failures with a follower's luck | The bucket throttled everyone | "A successor must be spotless", which is the first fault above |
| A loaded link with idle ones | Links were narrow for all | Nothing yet: the padding itself toppled leaders |

Each patch only ever made moving harder, so the next find was a leader that stayed. Five of them kept a memory of their own, and none of those knew when a fault had ended.

## What replaced it

| Change | What it gains by itself |
|---|---|
| **The leader must match the trial.** A follower rehearses; the leader then runs the same rehearsal, on a bucket wrapper that can change nothing. | The five patches of the first row go. No fixed time limit is left, so retention runs in 8 s on a bucket that takes 0.5 s (never, before), and a store that answers early moves the lead 0 times (5). |
| **The bucket is a race.** While the leader's calls fail, all call at one pace, and a follower needs 1.2 s of getting through in all. If they are alike, a dozen successes against none is rare at any rate of throttling. | A cut-off leader among throttled writers: windows land within 3 to 6 s (over 25). |
| **The ledger's wait is no strain.** | A slow ledger: 0 terms (8). One write a second to a key: 0 terms (7). |
| **Waits follow the round trip** that pulses measure: turns, ballots, the check for a majority, handovers and every confirmation. | Links of 0.8 s: gaps of 3.5 to 3.9 s, one term for each crash (over 25 s, 29 terms). |
| **Padding starts at 4 KiB**, and grows only while it crosses within 50 ms. | Narrow uplinks for all: 0 terms (2 to 20). Admission by backlog landed at the same time, so the gain is shared. |
| **One memory**, which each writer keeps of itself and puts in its pulse. What a follower's measures show bars nobody. | A starved leader after two ended faults goes in 1 s (not in 30). |
| **The successor is called once it has the log.** Raft waits for its acknowledgement, and that waits for evidence. | On slow disks every handover had timed out, and left an election that anybody could win. |
| **A slow disk is mild**, and only a stalled one is grave. | One bad writer with a quick disk no longer topples each leader in turn. |
| **A candidate waits for a voter's disk**, up to 1.2 s, unless it has met a rival. | The voter's case of `AHandoverInABareMajorityTakesOneTerm` is back, and takes one term. |
| **Entries of a term that its leader has given up are dropped.** | Behind narrow links they trickled in for seconds, kept the followers from standing, and the same writer won again: a gap of 18.6 s. |
| **A leader whose words take 4 s is not listened to.** | Behind a shared 8 kB/s uplink its own step-down waits in the queue: a gap of 23.8 s without the rule, under 10 s with it. |

The figures are single runs on real processes, but for the last five rows, which are the simulator's.

## What failed on the way

- **No trials at all**, with the handover as the trial. Not built: the tests that a shared fault moves nothing in 15 minutes rule it out.
- **One success matches.** A leader that was itself 50% throttled always matched a spotless follower, and rollups were late in 2 seeds of 600. It must now
  succeed nearly as often as the follower did, in twice the runs.
- **A match ends the matter.** A leader with one lost request or stuck call rehearses well, and then waited up to 10 minutes for that call. The handover had
  been curing that by accident. A match now abandons the silent call.
- **The gate in every run** loads the key that the leader needs most. **The gate once**, on both sides, made the leader's whole match hang on one unlikely event
  under throttling, where the follower had been chosen for its luck: 205 needless terms in 100,000 seeds. The leader now skips it for a job.
- **Every pass counts alike.** Three lucky runs, or eight of eleven, held the leader to as much as eight of eight did, and the test of luck failed 7 runs in 100. We first
  blamed passes of jobs that had landed meanwhile; naming the very job was right, and changed nothing. A weak pass now gives the leader more runs and more time, which leaves 1 in 150.
- **The race, with hedging that backs off.** Five lost requests then make a drought of 3.4 s. The witness's copies now come at a steady pace.
- **The race, with reads between the writes.** A follower's one lucky write then counted for 0.75 s, and a bucket that throttled 90% for all moved the lead.
- **The race at four calls a second**, to spare the bucket. That is five calls to decide by, and by our estimate a needless term every few minutes. It runs at ten,
  for 3.6 s at most.
- **A stall is four times the last write.** The last "write" is often an empty one, so on slow disks every write was a stall: 17 terms in a minute.
- **A bar of 60 s** for a leader that saved nothing kept a starved leader in office after the fault had ended. **One of 10 s** gave the lead back to a writer whose
  links were still narrow. Its padding now decides between the two. Even 10 s was too long beside a leader that maintained nothing (most of 48 late rollups in 100,000
  seeds), so a writer whose links work may relieve such a leader after a sixth of that.
- **A cool-down from all failures** let three lost buckets delay a starved leader's relief by 16 s. Only mild ones count.
- **Pauses on one core.** A leader's own rollups look exactly like starvation from inside. The process's CPU time tells them apart.

## Size: a miss

The aim was 700 lines, counted as in [lead-size.md](lead-size.md), with stalls and trials. The count includes later work on learned patience.

| | Second release | Now |
|---|---|---|
| `cluster/lead` | 278 | 792 |
| The voter's part | 305, in 32 methods | 168, in 15 |
| Trials | 410 | 260 |
| Stalls | 198 | 201 |
| All | 1,191 | 1,421 |

Trials shrank as hoped, and another 60 lines of them became the scheduler's `prepareAgain`. The policy grew. Some of that is the price of being pure: observations and
actions are types, where the voter used to reach for its own fields. The rest is what the old rule lacked: round trips, graded padding, the pace of calls, and three more
rows in the table. There are fewer *kinds* of mechanism, one comparison and one memory, but not fewer lines. One back-off is still outside that memory: the gap after a
handover that was called off, which is about leaving time for changes and remembers no writer.

## Votes on slow disks

With syncs of 400 ms on a busy machine, a real cluster took seven terms where its test allows six. Two leaders were deposed within 90 ms of winning:
a voter's sync had ended, its ballot of 60 ms had run out, and the last vote was still on another disk. A ballot now lasts at least as long as the
voter's own sync took. On an idle machine the test had taken two terms in eight runs of eight, so only the log of the failure shows the cause.
