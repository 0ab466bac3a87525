# How long to wait for a silent leader

## The problem

The followers waited 40 ms, so that a freeze was over in 70. Any busy host pauses for longer: five of 24 benchmark clusters had an election that nobody had asked for, after stalls of 120 to 250 ms.
They learned only from pauses that were near their wait, or that they had had themselves. So twenty pauses of 200 ms that followed the lead cost twenty elections.

## The designs

- **A longer wait.** 280 ms outlasts a pause of 250 ms, the age of the last heartbeat and a tick.
- **A wait that is remembered.** If a leader proves to have been alive for the second time in five minutes, all wait twice as long as it was silent, up to 1.5 s. Each leader asks that of its followers, so the lesson outlasts the term.

Five simulated writers had their leader paused 20 times, 2 s apart. Each cell has the new terms, and then the gap of a freeze that followed.

| | Crash | Freeze | Pauses of 60 ms | 200 ms | 400 ms | 1 s |
|---|---|---|---|---|---|---|
| Before | 8 ms | 43 ms | 1; 156 ms | 20; 43 ms | 20; 43 ms | 20; 43 ms |
| Longer | 8 ms | 284 ms | 0; 286 ms | 0; 286 ms | 20; 283 ms | 20; 278 ms |
| Remembered | 8 ms | 43 ms | 1; 159 ms | 2; 380 ms | 2; 741 ms | 7; 1.5 s |
| **Both** | 8 ms | 286 ms | 0; 275 ms | 0; 285 ms | 2; 754 ms | 7; 1.5 s |

Five of those seven terms are handovers of a leader that had lost over 30% of its time, which the cool-down spaces ever further.

The longer wait alone only moves the storm to longer pauses. The remembered one alone lets every busy host cost an election or two. **Both ship.**
`--min-silence 40ms` gives the third row, so that needs no patch. On real processes, twenty pauses of 200 ms now cost no election.

At first only those learned who had given the leader up themselves, so one run in about 150 had a third election. A voter now gives up a silent leader when it is asked for its vote.

The second rule replaced one by which a follower learned from its own pauses.

## The cost

- A leader that freezes, is cut off or loses power is replaced 240 ms later. A crash, a stop and a sick leader cost no more.
- After two pauses of under 1.5 s, a real freeze costs up to 1.5 s, which halves every five minutes.
- A pause of over 1.5 s still costs its election. A longer wait would not fit in the promised 10 s.

One measurement speaks against the crash costing nothing. At 7 million points a second, the save gap through a crash was 220, 233 and 217 ms, where the last release had 112, 235 and 121. The delete gap was about 290 ms longer.
Those builds differ in much else, and it was not traced. With 60 gateways on crowded cores, the medians of three crashes were 129 and 358 ms, 96 and 411 with a wait of 40 ms, and 106 and 537 for that release. There the closed connection showed every crash.
If a very large process closes its connections late, the old wait may have hidden that.

A test had demanded that twelve freezes which each end 100 ms after their failover lengthen no wait. Those are twelve pauses of half a second that follow the lead, so it demanded the storm.
Its successor has freezes of 1.5 s, and the benchmark's freezes and partitions now last that long too.

## Slower heartbeats gained little

We expected a longer wait to allow a fifth of the heartbeats, and so to cut the idle processor time. These are the cores that five idle writers took, all on one core, in three runs each.

| | Cores |
|---|---|
| Before | 0.32, 0.40, 0.37 |
| As shipped | 0.29, 0.35, 0.35 |
| A heartbeat every 50 ms to a follower that lacks nothing | 0.33, 0.34, 0.36 |
| That, and a third of the ticks, pulses and confirmations while the cluster rests | 0.20, 0.24, 0.23 |

Every writer confirms its staleness every 50 ms, and each confirmation is a round of heartbeats. So the plain ones were already rare.
With five cores to spread over, the first row took 0.78 and the third 0.87, in one run each. Three fifths of that is in the kernel, mostly for waking threads, and Go's monitor thread alone takes 30%.

The last row is [slower-heartbeats.patch](slower-heartbeats.patch), which has run no tests. It would triple an idle cluster's staleness, and the rule that tells a shared fault from a leader's own counts on a pulse every 50 ms. It was left for that reason.
