# Figures of earlier commits

These measurements were made at many commits, up to `db21cc9f`, and each table names its own. They are kept because the other entries cite them.
[The page on performance](../docs/performance.md) has the present figures, and [another entry](figures-of-the-fifth-release.md) has their commits. Some of the scenarios and flags below may since have changed.

Except under [Maintenance](#maintenance) and [On separate machines](#on-separate-machines), all figures come from one virtual machine: 32 AMD EPYC cores, 125 GiB, Linux, every node a process on loopback. Its host is
shared, and took about 3 cores away in the worst runs shown. Times are in milliseconds, and `a / b` is the median and
the worst. No run had a wrong answer. The commands use this size unless they say otherwise:

```sh
SIZE="--writers 5 --readers 60 --compactors 3 --small-readers --rate 2000"
```

## This build beside the last release

Most figures on this page are of older commits. These three runs of each build, taken in turn on an idle machine, show which still hold.

```sh
keelson bench steady freeze transfer crash --realistic --writers 5 --readers 4 --files 10000 --burst 3000 --pause 300ms --trials 7 --go-client
keelson bench windows --realistic --feed A --window 10s --windows 6 --files 0
```

| Range of the runs | `fa60065` | `e50b777` |
|---|---|---|
| Median save; p99 | 18–20; 34–37 | 17–20; 34–35 |
| Median save gap: crash; freeze; transfer | 39–41; 72–74; 38–39 | 42–44; 72–76; 38–42 |
| Median time until a delete has landed | 106–115 | 82–110 |
| Median time from due until a window is whole on a reader | 127–163 | 137–175 |
| Write p99, at 1.96 million points a second | **514–560** | 431–487 |
| Followers' CPU, ns a point | **1,003–1,160** | 722–798 |
| Bucket writes a second, with 4 deletes a second | **15.5–16.2** | 10.4–10.8 |

The bold rows are what safety costs. A write is ordered before it is saved, writers compare each merge with its inputs, and each delete is recorded in the bucket. The share of each was not measured.

## The main job beside b27aac5c

This compares c8b3ab21 with b27aac5c on feed C, in three runs each, taken in turn on all 32 cores. None of 1.06 million checks found a wrong answer.
Only the end of each run's output was kept, so the calm stretch, the first crash and the second crash's window are missing.

```sh
LOAD="--realistic --writers 5 --feed C --files 0 --rate 20 --window 20s"
keelson bench windows due-crash due-crash due-freeze handover $LOAD --windows 1 --trials 1
```

| | Target | c8b3ab21 | b27aac5c |
|---|---|---|---|
| The window is whole through a crash | 450 | **398–647** | **623–1,239** |
| Through a freeze | 1,000 | 503–617 | **984–1,170** |
| Through a handover | 1,000 | 447–738 | 529–927 |
| The save gap: the second crash; the freeze; the handover | 43 for a crash | **125–183**; 162–288; 220–233 | **63–181**; 224–393; 92–220 |
| A write's median, through those three | 150 | **204–218** | **232–275** |
| Its p99: through the crash and the handover; the freeze | 400 | **422–546; 643–722** | **568–653; 895–947** |
| CPU through the freeze and the handover, ns a point: all writers; the compactor | 500 and the standbys | **1,817–2,267**; 127–222 | **2,308–2,930**; 247–330 |
| The leader's peak memory then, MiB | | 1,558–2,288 | 1,916–3,164 |
| Busy cores of the machine, with the load and the bucket | | 5.4–6.9 | 7.4–8.8 |
| Bucket requests a second: writes; reads | | 121–127; 330–393 | 123–135; 607–755 |

The first row is six crashes of each build, in three more runs of `keelson bench due-crash $LOAD --windows 2 --trials 2`. The save gaps include the wait for a change to be sent, and [are level at a higher rate](rollup-targets.md#the-runs).
The single runs follow, in the order in which each build made them.

| | c8b3ab21 | b27aac5c |
|---|---|---|
| Cores that the host withheld, %: on average; in the worst 2 s | 0.3, 0.1, 1.6; 4, 1, 27 | 0.1, 0.3, 5.6; 2, 4, 36 |
| The window is whole through a crash, in three more runs | 482, 398; 647, 523; 421, 443 | 623, 1,239; 877, 812; 934, 701 |
| The window is whole: a freeze; a handover | 503, 544, 617; 625, 447, 738 | 984, 1,170, 985; 529, 688, 927 |
| The save gap: a crash; a handover | 149, 183, 125; 220, 233, 233 | 99, 63, 181; 200, 220, 92 |
| Processor seconds of the whole run | 884, 816, 880 | 1,112, 1,093, 1,165 |

The comparison before it was of b873dcfb through crashes, on 32 cores, and of 385e2142 in calm, on 16 cores and in a table's first window. Each had three runs.

```sh
LOAD="--realistic --writers 5 --feed C --files 0 --rate 20 --window 20s"
keelson bench due-crash $LOAD --windows 2 --trials 2
keelson bench windows $LOAD --windows 1
```

| | Target | Those builds | b27aac5c |
|---|---|---|---|
| The window is whole through a crash | 450 | **503–751** | **563–951** |
| The save gap | 43 | **72–136** | **72–217** |
| A write: median; p99. A later build took [199–208; 403–443](short-writes.md#segments-that-overlap) on feed A in calm. | 150; 400 | **246–263; 556–596** | **242–246; 557–655** |
| Busy cores of the machine, with the load and the bucket | | 6.3–6.7 | 8.3–9.0 |
| Bucket requests a second: writes; reads | | 98–100; 440–468 | 128–132; 823–847 |
| In calm: the window is whole | | 403–454 | 518–659 |
| A write: median; p99 | 150; 400 | **259–272; 611–669** | **248–265; 656–1,692** |
| CPU, ns a point: all writers; the compactor | 500 and the standbys | **2,077–2,318**; 186–215 | **2,581–2,884**; 231–359 |
| The leader's peak memory, MiB | | 1,419–1,610 | 1,669–1,971 |

## The maintenance gap

`keelson bench peak` measures the main job. It sends the customer's peak of 1.96 million points a second, and times each window of a rollup: in calm, when the leader
crashes, freezes or hands over just as the window falls due, and after one late point. [The feeds](#maintenance) differ in their number of series.

```sh
PEAK="--realistic --writers 5 --files 0 --rate 20 --windows 1 --trials 1"
keelson bench peak $PEAK --feed A    # and --feed C; [--binary OLD]
```

These are the ranges, in milliseconds, of three runs of each build, taken in turn. A had `--window 10s --windows 2 --trials 2`, and all of its processes shared 12 cores.
C had `--window 15s,30s --windows 2` on 20 cores. One run of each build lost cores to the host. A time limit ended C's runs before the new build's handover.

| | A: `79c5c2f` | A: `cec346a` | C: `79c5c2f` | C: `cec346a` |
|---|---|---|---|---|
| A window in calm | 162–307 | 177–266 | 516–4,009 | 330–1,426 |
| The leader crashes | 715–1,130 | **300–521** | 3,262–5,723 | **678–969** |
| It freezes | 914–1,898 | **356–635** | 3,294–7,850 | **880–1,412** |
| It hands over | 626–1,340 | **278–458** | 3,375–5,294 | |
| The second tier, in calm and through faults | | | 1,363–6,689 | 945–1,933 |
| Terms; faults | 19; 18 | 18; 18 | 17; 6 | **6; 6** |
| Write p99 in calm | 486–512 | 589–710 | 500–524 | 547–610 |
| All writers' CPU in calm, ns a point | 980–1,208 | 1,084–1,410 | 2,183–2,500 | 2,316–2,945 |

At `1f3dd2a`, with one tier of 15 s, C's handover took 802–1,585 ms. One late point took 146–253 on A and 185–413 on C, against the release's 149–302 and 435–584.
Every writer now keeps the running sums, which costs processor time, and a write waits for the archive.

One machine cannot hold the design scale, so that is measured [on separate machines](#on-separate-machines).

## Service gaps

With `--realistic` (TLS, 2 ms round trips, a 5 ms fsync, a bucket that takes 40 ms and 300 at p99), 5 writers, and 300 changes a second with bursts of 3,000.
Keelson has 60 readers and 10 million files, and etcd 4 learners and 10,000 files. A crash kills the whole process group. Each cell lists its runs.

| Save gap | Trials in a run | Crash | Freeze | Transfer |
|---|---|---|---|---|
| Keelson at `18d48c7`, and just before it | 7 | **48 / 80; 54 / 188** | **83 / 255; 83 / 280** | 45 / 62; 49 / 56 |
| Keelson at `9824077` | 4 | 176 / 195 | 280 / 551 | 54 / 72 |
| etcd at its fastest (10 ms heartbeat, 100 ms timeout) | 7 | 153 / 190; 158 / 188; 176 / 201 | 145 / 152; 153 / 188; 160 / 180 | |
| Target | 100 | 40 / 60 | 70 / 120 | 30 / 60 |

| In Keelson's two runs | Crash | Freeze | Transfer |
|---|---|---|---|
| Until a change is saved | 39 / 73; 41 / 60 | 75 / 251; 70 / 275 | 36 / 44; 36 / 44 |
| Longest wait of any change, through the Go client | 56 / 97; 61 / 107 | 92 / 291; 85 / 370 | 37 / 45; 40 / 49 |
| Delete gap | 245 / 351; 287 / 498 | 268 / 421; 390 / 659 | 194 / 459; 163 / 448 |

```sh
LOAD="--realistic --writers 5 --burst 3000 --pause 300ms --trials 7"
keelson bench steady freeze transfer crash $LOAD --readers 60 --small-readers --files 10000000 --go-client --duration 20s    # [--binary OLD]
go -C internal/lab/bench/etcd run . freeze crash $LOAD --timeouts fastest --readers 4 --files 10000
```

The first of Keelson's runs took turns with the others. Each of its 42 faults cost one term; `9824077` took 13 terms for 12. The worst freezes are of the writer that led while the catalog was loaded:
a leader that has lately paused is [waited for longer](../docs/internals/lead.md). After one has lost its term to a pause of under 150 ms, so are its successors, a rule that is newer than these runs.
`9824077`, too, was frozen just after that load; other runs gave it about 200.
There was no needless election in these runs, nor in 11 minutes with 4 readers and 100,000 files on five cores of an overloaded machine. No longer run has been made.
[The journal](gap.md) has the floors, and what each change gained.

The rest of this section is for a small catalog, from before the ledger and the present rule for the lead, and beside a softer setting of etcd.

```sh
keelson bench gaps $SIZE --trials 100 --pause 200ms
go -C internal/lab/bench/etcd run . gaps --writers 5 --readers 4 --rate 2000 --files 10000 --trials 15 --pause 300ms \
    --voter-prefix "env GOGC=400 GOMAXPROCS=8"
```

| Fault on the leader | Trials | Save gap | Delete gap | Longest wait | Target | etcd 3.7 save gap: tuned; default |
|---|---|---|---|---|---|---|
| Crash | 54 | 47 / 71 | 52 / 76 | 43 / 63 | gap 50 / 150 | 337 / 452; 1,038 / 1,623 |
| Freeze | 100 | 127 / 369 | 132 / 218 | 208 / 215 | gap 150 / 500 | 364 / 515; 1,059 / 1,645 |
| Partition | 100 | 128 / 409 | 133 / 228 | 211 / 230 | gap 150 / 500 | not measured |
| Transfer | 100 | 12 / 24 | 20 / 35 | 8.8 / 29 | wait 10 / 30 | 7.5 / 31, longest wait 206 / 212 |
| SIGTERM | 53 | 12 / 22 | 19 / 33 | 9.7 / 18 | wait 10 / 30 | 9.5 / 18, longest wait 206 / 208 |
| Rolling restart, each writer | 58 | | | **76 / 100** | wait 10 / 30 | not measured |
| Stalled disk | 94 | **609 / 2,893** | 626 / 3,404 | 628 / 3,216 | gap 500 / 1,500 | default, 2 trials: 1,158 / 1,437 |
| Bucket throttles it | 30 | 8.7 / 15 | 1,344 / 1,593 | 11 / 24 | maintenance 2,000 / 4,000 | |
| Bucket cut off from it | 30 | 8.9 / 23 | 1,328 / 1,592 | 11 / 26 | maintenance 2,000 / 4,000 | |

No change failed, and each fault cost one term. Rows with fewer than 100 trials had a limit on time. etcd's rest on 15 trials
(tuned: 30 ms heartbeat, 300 ms timeout) and 10 (default). It has 4 learners, which favours it: 60 fill the machine. In
silence, the longest wait is the client's 200 ms of patience with the silent writer.

With `--realistic`, 12 trials each:

| | Save gap | Delete gap | Longest wait | Tuned etcd's save gap, 5 trials |
|---|---|---|---|---|
| Crash | 65 / 78 | 214 / 496 | 77 / 85 | 455 / 534 |
| Freeze | 156 / 171 | 287 / 481 | 231 / 245 | 455 / 537 |
| Transfer | 62 / 90 | 239 / 467 | 60 / 74 | |
| SIGTERM | 61 / 85 | 189 / 334 | 58 / 74 | |

Between faults, a save there takes 20 ms (41 at p99), and visible p99 is 54 ms.

At peak ingest, `keelson bench steady crash freeze $SIZE --rate 300 --burst 3000 --points 2000000 --duration 125s --trials 10`
held 1,998,368 points a second with no election. Writes took 264 ms at p99 and queries 176. One-minute rollups were whole on a
reader 6.8 / 11.2 s after their window. The save gap was 49 / 74 after a crash and 121 / 156 after a freeze. No readers came
or went in that run.

## With writers down

```sh
keelson bench degraded --realistic --go-client --writers 5 --readers 1 --files 10000
```

A bare majority also records its saves in the bucket, one write at a time, so a save waits for the write that is under way and then for its own.
These are the ranges of three runs of each build, taken in turn on six idle cores, at 300 changes a second.

| Writers up | Median save: `b2e8f4c`; `79c5c2f` | Save p99: `b2e8f4c`; `79c5c2f` |
|---|---|---|
| 5 of 5, or 4 | 16–17; 15–17 | 21–22; 21–24 |
| 3 of 5 | **129–140**; 250–266 | 476–1,051; 659–826 |

## Scale

```sh
keelson bench scale $SIZE --files 10000000 --trials 5 --duration 20s    # churn: --readers 10 --duration 120s
keelson bench ladder $SIZE --batch --files 10000 --duration 4s
keelson bench fleet $SIZE --rate 300 --files 10000
```

| With 10 million files | Measured | Target | etcd, 2 million files, 1 learner, 2 trials |
|---|---|---|---|
| Cold reader ready, 5 trials | 2.55 / 2.59 s | 3 s | 5.8 / 7.1 s |
| The same at 50 million, beside 1 reader, 2 trials | 9.3 / 13.7 s | 15 s | |
| Memory of a cold reader; of the leader | 1,021 MiB; **1,478 MiB** | 1,024 MiB | learner 1,365 MiB |
| Writer restart, 5 trials | 1.2 / 1.5 s | 5 s | 7.8 / 8.0 s |
| 50 readers in and out in 2 minutes, 1 run | no election; save p99 7.5, and 7.7 when calm | within 20% | one join: save p99 97 |
| Visible p99 on the worst reader, 20 s | **10.9** | 10 | |
| Listing an hour of 2,488 files, for each 1,000; 1,631 listings | 4.5, and **9.8** at p99 | p99 2 | 5.6, and 9.9 at p99 (498 files) |
| Longest save during a swap of 20,000, 5 trials | 49 / **64** | 50 | 205 / 271 |
| Longest save while 3 million expire, 1 run | **54**; done in 29 s, no election | 50 | |

The leader wrote 5.2 MiB/s to sockets and disk during the churn, less than in the calm before it; one snapshot is over 500 MiB.
During the expiry the worst reader's visible p99 was 1.0 s.

| Changes a second, batched; 60 readers | 8,000 | 16,000 | 24,000 | 32,000 | 48,000 |
|---|---|---|---|---|---|
| Keelson: visible p99 on the worst reader, 2 runs | | 21, 39 | 34, 139 | 119, 89 | 619 |
| etcd with learners, 1 run | 39 | 13,479 | | | |
| etcd with watchers, 1 run | 25 | 35 | 71 | 88 | |

etcd's steps ran while the generator still collected garbage within a step, which made it up to 9 ms late at p99. Read
Keelson and etcd's watchers as level.

| Readers, at 300 changes a second; 10 s, 1 run | 60 | 400 | 1,000 |
|---|---|---|---|
| Leader's cores (target: at most 20% more at 400) | 0.66 | 0.64 | 0.40 |
| Leader's MiB/s to sockets and disk | 0.41 | 0.40 | 0.39 |
| Save p99 | 4.6 | 10 | 78 |
| Visible p99 on the worst reader | 7.0 | 41 | 357 |
| Busy cores of the machine | 8 | 22 | 27 |

An hour of `keelson bench soak --duration 60m --files 0 --rate 1000 --points 20000`, with 3 writers and 2 readers, is flat once
the id horizon and the delete grace have passed. The machine was overloaded with other work, and the run saw 11 elections.

| MiB at minute | 5 | 20 | 40 | 60 |
|---|---|---|---|---|
| Writer's memory; its disk | 434; 160 | 517; 284 | 515; 298 | 523; 292 |
| Reader's memory | 222 | 356 | 359 | 360 |
| Bucket | 463 | 1,538 | 1,761 | 1,747 |

### At 100 million files

```sh
keelson bench crowd --planted 100000000 --crowd 250 --files 0 --compactors 0 --readers 1 --trials 1    # [--rate 10000 --batch]
```

This starts readers with two cores, on a bucket that takes 40 ms. Those of `b8b6ea0` have 512 MiB, and are [paged](../docs/internals/paging.md).
Each figure is one run, and the release's are from an earlier turn on the same machine. [The journal](light-readers.md) says what has changed in the benchmark since.

| Changes a second | `79c5c2f`, at 300 | `b8b6ea0`, at 300 | `b8b6ea0`, at 10,000 | Target |
|---|---|---|---|---|
| A cold reader is ready | 16.2 and 19.5 s | 0.72 and 0.61 s | 0.66 s | 1 s |
| It has listed 25,000 files | 16.3 and 19.6 s | 0.86 and 1.06 s | 1.10 s | 2 s |
| Its peak memory | 6,853 and 7,161 MiB | 87 and 285 MiB, in 5 s | 397 MiB, in 30 s | 512 MiB |
| The last of 250 is ready | | 3.4 and 2.9 s | **8.3 s** | 5 s |
| It has listed | | 4.2 and 3.7 s | **9.8 s** | 5 s |
| The leader's memory | 8.0 GiB | 7.8 GiB | 7.7 GiB | |
| A follower's restart | 3.4 to 5.6 s | 2.5 and 2.7 s | 2.7 s | |

The crowd shares 32 cores with the writers. Save p99 was 1.4 and 1.8 s while it started. At 10,000 changes a second the machine was overloaded, and over half of the changes failed.

### Feeds, listings and the most changes

```sh
keelson bench feeds --writers 5 --readers 2 --compactors 0 --files 0 --batch --rate 10000 --duration 6s
keelson bench listing --writers 1 --readers 1 --compactors 0 --files 4200000 --duration 6s    # [--binary OLD]
keelson bench ceiling --readers 1 --compactors 0 --files 0 --changes 600000                   # [--binary OLD]
go -C internal/lab/bench/etcd run . ceiling --readers 1 --files 0 --changes 600000 --timeouts default --voter-prefix "env GOGC=400"
```

These are the ranges of three runs of each build, taken in turn. The release's feeds are from an earlier turn. The feeds had the machine to themselves, and each other command had 8 cores for all of its processes.

| | `79c5c2f` | `2ea4985` | Target |
|---|---|---|---|
| With 2,000 feeds at 10,000 changes a second: save p99 | 2,266–4,130 | 15–16 | 30 |
| Visible p99 | 30,000 | 45–47 | 60 |
| A feed's bytes for a change, with swaps | 135–143 | 54 | |
| A feed's bytes for a change of one file | not measured | 36 | 45 |
| Listing 1,046 files: median; p99 | 3.4–3.9; 5.9–7.3 | 1.6–2.0; **3.0–3.6** | p99 1 |
| The most changes a second, in batches of 256 | 76,000–84,000 | **98,000–102,000** | twice etcd's 80,000–96,000 |

With 16 cores, and the other commands beside them, the feeds' save p99 was 40 to 60 and their visible p99 83 to 109. A listing's p99 was then 4.1 to 5.0, and the most changes 76,000 to 82,000, beside the release's 75,000 to 91,000.

## Maintenance

`keelson bench maintenance` runs every scenario here but `expiry` and `endure`. In its feed, 140 gateways post 1.96 million points a second. The figures below are of `--random-values`. **A** has 14,000 series of ten
fields, **B** 140,000 of one, and **C** 1.96 million. Policies have a delay of 2 s, and 3 writers, 2 readers and a compactor run.
Figures are of `b46e463`, and "before" of `9824077`, in turn with it. Each is the range of three runs unless it says otherwise. Misses are bold.

```sh
keelson bench windows resent late erase handover --realistic --feed A --window 10s --windows 1 --trials 2 --files 0 [--binary OLD]
```

The three feeds ran at once, on one machine. A run gives one window for each row, so there is no p99.

| Windows of 10 s | A | B | C | Target |
|---|---|---|---|---|
| From due until whole on a reader | 146–168 | 138–197 | 663–823 | 500, and 1,000 at p99; C twice that |
| Before, on a machine that the three filled | over 20,000 | over 20,000 | over 20,000 | |
| The worst of the 12 windows with no change of leader | 382 | 1,121 | **2,125** | |
| While 1% of requests are sent twice | 122–146 | 153–1,121 | 499–793 | 2,000, and 4,000 at p99 |
| One late point, the worse of 2 | 341–497 | 405–553 | **2,999–5,507** | 1,000 |
| Erasing one turbine: the time; the bytes rewritten | 258–982; 1.6–**6.3%** | 484–648; 1.7–**12%** | 340–810; 2.2–3.0% | 3.3% |
| The lead is moved as the window falls due | 1,241–1,747 | 1,411–2,272 | 4,447–4,575; one run was stopped first | 5,000 lost |
| Elections without a move | 0 | 0 | 0 | 0 |
| Save p99: calm; during late points | 56–72; 46–**167** | 48–70; 53–**271** | 69–355; 79–283 | within 20% |
| The leader's peak memory, MiB, ingest included | 294–306 | 461–517 | 1,942–2,073 | fixed |

Four of those eight moves were followed by a second election. With `windows handover` and no `--window`, in one run:

| Windows of 1 minute | A | B | C |
|---|---|---|---|
| From due until whole on a reader | 147 | 195 | 731 |
| The lead is moved as the window falls due | 3,546 | **5,026** | **8,283** |
| The leader's peak memory, MiB | 217 | 393 | 1,150 |

```sh
keelson bench stored --feed A --window 20s --files 0 [--binary OLD]
keelson bench tables small-files expiry --realistic --files 0 [--binary OLD --tables 200]
```

Each of these had a machine of 8 cores to itself. "Before" has two runs on B and C.

| | A | B | C | Target |
|---|---|---|---|---|
| Flushed files, million points a second: Keelson; DuckDB 1.5.1 | 130–140; 66–73 | 35–88; 26–33 | 14–16; 9.2–11 | |
| Times DuckDB | **1.9–2.0** | **1.2–2.7** | **1.2–1.6** | 3 on A, 6 on B and C |
| Compacted files | 193–210; 95–110 | 52–105; 26–33 | 38–45; 14–17 | |
| Times DuckDB | **1.9–2.1** | **2.0–3.3** | **2.7–2.8** | the same |
| All of the writers' CPU, ns a point: now; before | **655–842**; 1,130–1,237 | 1,386–1,563; 4,074–4,455 | 1,293–1,432; 3,154–3,946 | half |
| The compactor's CPU, ns a point: now; before | 156–187; 557–578 | 389–550; 6,090–7,006 | 374–446; 8,968–10,353 | a third |
| Bytes a point: flushed; compacted; compacted before | 5.3; 5.1; 5.4 | 5.6; **5.8–5.9**; 9.5–9.7 | 5.6; 5.6; 10.9–11.4 | no file grows |

| | Now | Before | Target |
|---|---|---|---|
| Small windows of 1,000 tables, a second; log entries for each | **1,222–1,446**; 0.05 | 32–33; 21 | 2,000; under 1 |
| Small files erased, a second; 2 runs | **561–649** | 15–17 | 1,000 |
| An hour's backlog | Not measured. Five compacted minutes of A took **30 s** on the separate machines below, in 1 run; the next five windows took at most 420 | not measured | 60 s, or 3 minutes if not compacted |
| 3 million files expire; 1 run | In 107 s, with no election. Save p99 **32**, and 21 when calm; visible p99 **39**, and 23 | not measured | no election; p99 within 20% |

On separate machines of 8 cores, with a bucket 30 to 45 ms away, erasures and late points that never stop, and a move of the lead every two minutes:

```sh
keelson bench endure --url URL --credentials DIR --feed A --window 1m,5m,1h,24h --windows 2 --keep 4m --pause 5s --duration 14m --files 0
```

| One run of 15 minutes, in seven stretches | A | C at half the rate, `--gateways 70` |
|---|---|---|
| A minute, from due until whole: the stretches' medians; the worst | 157–373; **2,809** | 493–857; 1,328 |
| Five minutes, made from those; 3 windows | **891–4,040** | **4,281–7,483** |
| One late point: medians; the worst | 610–1,144; **4,269** | 710–3,336; **6,344** |
| Erasing one turbine: the worst; the bytes that deletes rewrote | 5,019; at most 1.4% | 3,942; at most 1.6% |
| Elections, for 7 moves | **8** | **9** |

No hour's or day's window has been measured, and no run has lasted two hours.

Each window's count, sum, minimum and maximum are compared with the benchmark's own, for every field of every series. On C that is done for every turbine, and for
the series of a random site; on `9824077`, which cannot group, for each field's total. `stored` compares every row with DuckDB's, which gets as many threads.
No run had a wrong value. [The journal](measuring-maintenance.md) has what is known of the misses.

## Dashboards

```sh
keelson bench dashboards --realistic --small-readers --readers 4 --compactors 3 --files 1000 --duration 6s --queries 200
```

A fleet of 14,000 turbines has a day of history, with one raw point a minute and rollups of full size. Each panel has a reader of two cores, and the bucket takes 40 ms, or 300 at p99.
InfluxQL asks the raw table for a mean, as Grafana does, and no two ranges are alike. `Query` asks the rollup for whole minutes.
These figures are from one run of `62b3ab55`, on a host that withheld about 40% of the processor time asked of it. *Cold* is a first query, on each of three new readers.

| Panel | Cold: ms; requests; MiB | Warm, ms | After a new minute, ms | Queries a second for a core | Target |
|---|---|---|---|---|---|
| By site, a day in steps of 10 minutes | 1,937 / 2,018; 2,518; 182 | 66 | **219 / 613** | 12 | 3 s cold, and 140 ms refreshed |
| The same through `Query` | 2,058 / 2,228; 2,336; 377 | 65 | **242 / 335** | 18 | |
| By site, 15 minutes | 575 / 607; 144; 8 | 22 | 152 / 408 | **29** | 50 a second |
| The same through `Query` | 1,086 / 1,233; 444; 97 | 6 | 212 / 372 | 204 | |
| A random turbine's day | 282 / 320; 26; **3.0** | 4 | 115 / 182 | **91** | 50 requests and 3 MB cold, and 100 a second |
| The same through `Query` | 221 / 234; 14; 2.9 | 6 | 129 / 264 | 116 | |
| The latest value of every turbine | 743 / 1,010; 467; 54 | **55** | 200 / 238 | 15 | 50 ms warm |

The bold figures miss their targets. The day had all been merged, so a turbine lay in 7 files, which is the best case. A live day has about twice as many on average, and each takes two requests.
A range that [begins within a minute](../docs/reference/influxql.md#name-the-raw-table) costs far more at the full rate of points than it does here.

**The mix of 200 queries a second at peak ingest misses its p99 of 0.5 s on eight cores.** Four cold readers refused half of the queries of the first 20 s, and p99 was 15 s.
The run was cut off there, before its failover. With a seventh of the fleet and 50 queries a second, all on three busy cores, no query failed or was wrong through a failover. [The journal](dashboard-speed.md#what-stops-the-targets) says what bounds each miss.

`79c5c2f` had not loaded the day after six minutes, and has no InfluxQL. So the two builds ran in turn with `--history 1h --settle 0`, on files that were not yet merged. One of the three runs of `62b3ab55` ran out of time.

| Through `Query`: cold requests; cold MiB; queries a second for a core | `79c5c2f` | `62b3ab55` |
|---|---|---|
| By site, an hour | 289–310; 43–48; 3–6 | 178–207; 22–23; 189–283 |
| By site, 15 minutes | 75–78; 12–13; 12–13 | 60–65; 7; 124–191 |
| A random turbine's hour | 287–302; 43–47; 11–13 | 167–195; 21–22; 21–30 |

## Restores

Three runs on an idle machine, with three writers, a reader, a compactor and a bucket on loopback that adds no delay. Every disk is lost after 20 s at 0.98 million points a second into 10,000 tables,
each with a rollup. The count and the sum of every table and rollup are then checked.

| | Range of the runs |
|---|---|
| From the start of the restore until every node is ready and has every confirmed point, with its watch of 45 s | 47.2 to 47.4 s |
| From then until every rollup is whole through the last point, on the reader | 8.9 to 10.7 s |
| A restore of 10 million files and 100,000 later changes, without its watch, from a bucket in memory that takes 30 ms and carries 80 MB/s for each request | 4.3 to 4.6 s |

```sh
KEELSON_TEST_LONG=1 go test ./e2e -v -run EveryConfirmedPointIsBack -busy-tables 10000 -busy-for 20s
go test ./internal/recovery -run '^$' -bench Restore -benchtime 1x
```

## Undo

A wrong retention takes every file of a table, and is [undone](../docs/operating/undo.md) while three writers add files to that table. These are the ranges of three runs at c1b1e878, side by side on one idle machine,
with a bucket that takes 40 ms. The whole table is checked afterwards. No answer was wrong, and there was no election.

| Files that return | Other changes a second | Cores | The undo takes, s | The table's slowest save, ms |
|---|---|---|---|---|
| 1,000 | 300 | 4 | 2.5 to 3.2 | 68 to 78 |
| 100,000 | 300 | 4 | 4.2 to 5.4 | 78 to 90 |
| 1,000,000 | 300 | 16 | 12.9 to 14.5 | 49 to 79 |
| 1,000, after 20 s | 10,000 | 8 | 4.4 to 5.5 | 75 to 115 |

An undo goes through the whole log since the mistake, so a later one takes longer.

```sh
keelson bench undo --realistic --files 0 --readers 2 --expire 1000000 --duration 2s [--rate 10000 --batch]
```

## Adoption

The leader of three writers adopts small Parquet files, in folders by hour and turbine, beside 300 changes a second. The bucket takes 40 ms. Each row is three runs on its own cores of an idle machine.
The aim is 2,000 objects a second with no slower saves. Only the first row meets that rate, and in every row the p99 of saves rises.

| | Objects a second | p99 of saves before, ms | During | Runs in which the lead moved |
|---|---|---|---|---|
| 80,000 objects, 12 cores | 2,016 to 2,056 | 5 to 8 | 14 to 24 | None |
| The same with `--realistic`, 10 cores | 1,877 to 1,982 | 22 to 25 | 30 to 44 | None |
| 40,000 objects, with `--writer-cores 2` | 1,117 to 1,723 | 4 to 6 | 22 to 41 | One |

An adoption reads at most 2,400 objects a second, and fewer while its writer's cores are busy. A million objects were adopted only once, without that pace: at 3,393 a second,
while the leader's memory rose from 131 MiB to a peak of 831, which includes the files in its catalog. That run was ended before its answers were checked.

```sh
keelson bench adopt --writers 3 --readers 1 --files 10000 --duration 8s --store-delay 40ms --originals 80000
```

## On separate machines

Virtual machines of 4 or 8 cores, about 3 ms apart, one writer to a machine, with TLS, under `keelson bench steady --url URL`.
Each is one run. [The journal](separate-machines.md) has the set-ups and commits.

| Run | Result |
|---|---|
| 8 kills of the leader at 2,000 changes a second, until a change is saved | 48 / 51; tuned etcd 393 / 410; default etcd 1,142 / 1,359 |
| 8 freezes | 146 / 235; tuned etcd 345 / 421; default etcd 1,139 / 1,516 |
| 30 minutes at 2 million points a second, with 60 readers and 50 more coming and going | No election |

### The design scale

Seven writers of 8 cores and 32 GiB ran in three zones, on a bucket that takes 40 ms, and 300 at p99. The machines' hosts took up to a third of their cores at times. Faults were applied from outside, each as a minute fell due.
Each column is one run, and no run of this build had a wrong answer.

```sh
keelson bench windows --url URL --feed C --gateways 500 --gzip --window 1m,2m --windows 7 --queries 200 --files 0
keelson bench outside --url URL --files 100000000 --rate 10000 --go-client --duration 10m
```

| 7 million points a second, and as many series | `69339f8` | `79c5c2f` | Target |
|---|---|---|---|
| The minute is whole, in calm | **1.2 to 1.7 s** | 130 s, and only one in six minutes | 1 s |
| After a crash; a freeze; a handover | 1.5; 3.1; 1.5 s | | 5 s |
| The second tier: in calm; after the freeze | **3.4 to 4.6; 5.3 s** | 166 s | 1; 5 s |
| Terms, for three faults | 3 | 11 | 3 |
| Write p99; query p99 | 602; 11 | | 1,000; 500 |

| 100 million files, 10,000 changes a second, 404 readers and 12 compactors | No points, `d59cb84` | With the points above, `62b3ab5` | Target |
|---|---|---|---|
| 252 readers join in 2 minutes: ready, outside the lost zone | 1.1 / 4.1 s | 1.1 / 3.0 s | 5 s |
| 231 start at once, 21 to a machine: the last is ready | **7.3 s** | | 5 s |
| The leader's zone is cut off: the first save | 479 | 2,381 | |
| Save p99 meanwhile, over each 10 s | **0.7 to 1.7 s** | **1.2 to 4.7 s** | 0.3 s |
| The minute that was due at the cut | | **5.9 s** | 5 s |
| The zone returns after 60 s or more: its last reader is current | **19 and about 45 s** | **12 s** | 5 s |
| Readers lost; their peak memory, MiB | 0; 492 | 0; 451 | 0; 512 |

With 400 readers and no fault, save p99 was 0.2 to 1 s. How much of that is the load generator's own wait is not known.

## Overload

Three writers had two cores each, and feed C. [The journal](budget.md#results) has the last release's figures beside these.

| | Measured | Target |
|---|---|---|
| Saved at twice what the cores fit; the slowest refusal; back to normal | 90 to 102%; 0.73 s; 0.5 s | 80%; 1 s; 10 s |
| The same under 512 MiB, with `--realistic`; two runs on a busy machine | 99 and 111%; 0.77 s; 0.2 s. One run under 256 MiB, without that flag, took **11 s**. | The same |
| Unasked elections in 102 moves of the lead | 1 | 0 |
| The consensus loop's wait during those moves: p99.9; worst | Under 40 ms; 120 to 250 ms | |

```sh
keelson bench overload --resource cores --feed C    # and --resource memory
keelson bench moves --realistic --feed C --writer-cores 2 --window 20s --windows 1 --trials 34 --pause 2s
```

## Misses

| Miss | What bounds it |
|---|---|
| The most changes a second is little above etcd's, not twice that | The leader applies each change on one thread, in about 8 µs. [The journal](light-readers.md#the-ceiling-of-changes) has the profile. |
| A minute of backlog of feed C takes 11 to 16 s on two cores, not 7 | Each file is read once, but [the same cores](gaps.md) also ingest, fold the live window and check merges. Three minutes of A take 5 to 6 s. |
| Rolling restart waits 76 ms, not 10 | Stopping a writer costs 10 ms; the rest comes when it returns, and takes changes while it still replays its log. |
| Stalled disk: 0.6 / 2.9 s | The stalls came about 1.5 s apart. Every successor had then just been sick, and a leader leaves only for one with half its strain. With 8 s between stalls, and 8 readers, 10 trials gave 344 / 398. |
| Listing 1,000 files takes over 1 ms at p99 | Scanning, packing and the client's decoding take about 0.8 µs of CPU a file, and HTTP/2 adds to that. |
| Visible p99 is 10.9 ms | It is 8.5 with a small catalog, and 8.7 with a single reader, so it is the save and a listing, not the fleet. It includes about 1 ms of the generator's lateness. |
| A swap or an expiry delays a save by up to 64 ms | A change is applied whole, and later ones wait. |
| The leader holds 1.4 GiB | It was measured right after the load, when writers still remember all 10 million ids for the 15-minute horizon. |

## Sizing

| | Plan for | From |
|---|---|---|
| Memory of a reader | 512 MiB if it [pages its catalog](../docs/internals/paging.md). A whole one uses 100 bytes a file, plus 150 MiB. | Whole: 225, 1,021 and 4,672 MiB at 1, 10 and 50 million files with no `meta` |
| Memory of a writer | 110 bytes a file, plus 500 MiB, plus ingest | 1,478 and 5,678 MiB at 10 and 50 million |
| Memory for work, on top | What you give it: [a node sizes its work by its limits](../docs/operating/sizing.md). | Only busy tables use all of it. |
| A node that falls behind the log | Room for what has changed, and on a compactor for the writers' ids | It serves the old catalog while it loads the new, and the two share their unchanged blocks. The log keeps at least 300,000 changes or 64 MiB, and four times that for two minutes. |
| Bandwidth out of the followers, together | 150 bytes a change for each reader | 290 MiB/s at 2,000 changes a second and 1,000 readers |
| Bandwidth into a reader | 175 bytes a change | 0.05 MiB/s at 300 changes a second; a cold start also downloads the checkpoint |
| Bucket writes of the control plane | 17 million a month when idle, and 30 million with steady maintenance | 5.1 a second with 5 idle writers: one witness each, and checkpoints. Trials that cannot land add 1.3, or twice that until the cluster has a file. [With 4 deletes a second](#with-writers-down) the 5.1 doubles, and is the same at 300 and 2,000 changes a second. |
| Bucket reads of the control plane | 14 million a month when idle | 5.5 a second with 5 idle writers: one each, and one more every 2 s on the leader. Idle readers and compactors make none. |

The catalog itself takes 55 bytes a file. The measured figures for memory are of the whole process, which adds the garbage collector's headroom and, on a writer, the remembered ids.
The idle rates are the rise of `keelson_bucket_request_seconds_count` over 30 s, summed over the nodes of `keelson dev --writers 5 --no-sample`.

Data files come on top: a write for each file that is flushed, rolled up or compacted, and the reads of queries.

## Method

- **Load** is open loop: Poisson arrivals, timed from the schedule, sent to the writers in turn. It has 1,000 Zipf tables,
  5% backfill and 2% swaps. Retention policies stand, and 4 user deletes a second keep maintenance busy.
- **The client** is the same for both systems. It tries the next writer at once after an error, or after 200 ms, doubling.
  `--batch` uses Keelson's Go client, and gives etcd one transaction every 10 ms.
- **Checks.** Each listing must equal the benchmark's own model at the index it is labeled with, and each query the points
  that were saved. At the end, all that the load could have changed is read back. A wrong answer makes the exit code 1.
- **Visible** is the time until a real listing on a reader holds the change. The readers get 4,000 such listings a second.
- **The save gap** runs from the fault until a change scheduled after it is saved and every reader has listed it. **The
  delete gap** runs until a small delete sent after the fault has landed. **The longest wait** is that of any one change.
- **The maintenance gap** runs from the instant at which a window is due, when the fault also strikes, until a reader lists that window as whole.
  The fault lasts until the window has been checked. A row's `terms` counts every election since the row before it.
- **Gateways** post on connections of their own, through a load balancer that asks each writer's `/readyz` ten times a second. When a writer has been silent for a second,
  its posts go to another. So a freeze adds over a second to the slowest writes.
- **Commits.** Where a table names none, it is from `024bcf9` for the gaps, `218e3bf` for the scale and the realistic rows,
  `84a5b40` for the bucket faults and 50 million files, `337600b` for peak ingest, and `73c4f9a` for the soak.
- **`--small-readers`** gives each reader two cores and a low priority, as etcd's learners get. It protects the writers, and
  costs visible latency when the machine is full.
- **`--url`** measures a running cluster, on any machines, and leaves tables named `bench_*` whose files have no objects.
  Its `steady` scenario reports the gap at each change of term.
