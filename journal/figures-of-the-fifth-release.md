# The fifth release beside the fourth

These are the figures of [the page on performance](../docs/performance.md), with the commit that each was measured at, and with release `79c5c2f` beside them.
That page has the method. Unless a section says otherwise, the two builds ran in turn, three times each. A figure in bold misses its target.

## Rollups at peak

This is the main job: five writers take the customer's peak, and the leader fails just as a minute and the tier above it fall due.

```sh
LOAD="--realistic --files 0 --rate 20 --feed A"    # and --feed C
keelson bench due-crash $LOAD --writers 5 --window 1m,2m --windows 1 --trials 1    # and due-freeze, handover
keelson bench drain $LOAD --writer-cores 2 --windows 2                             # for C, --windows 1
```

Each of the three runs had one of the faults, so those cells are single trials. Feed A had 8 cores for all of its processes, feed C 15, and the backlogs 9.

| | A: target | A: `79c5c2f` | A: `d74177fe` | C: target | C: `79c5c2f` | C: `d74177fe` |
|---|---|---|---|---|---|---|
| The first, short window, in calm | | 183–210 | 199–296 | | 842–1,118 | 458–845 |
| The minute, when the leader crashes | 300 | 2,295 | **326** | 1,000 | 10,532 | 790 |
| When it freezes | 300 | 2,627 | **485** | 1,000 | 8,367 | 787 |
| When it hands over | 300 | 1,951 | **371** | 1,000 | 8,590 | 863 |
| The second tier, through the three | 300 / 1,000 | 2,598 / 2,894 | **700** / 880 | 1,000 / 2,000 | 10,147 / 12,132 | **1,288** / 1,428 |
| Terms for the three faults | 3 | 4 | 3 | 3 | 6 | 3 |
| Write p99 | 700 | 474–553 | 625–652 | 700 | 511–541 | 594–669 |
| All writers' CPU, ns a point; two runs | 200 and the standbys | 955–1,104 | **1,094–1,146** | 500 and the standbys | 2,130–2,393 | **2,100–2,152** |
| A backlog on two cores: two minutes of A, one of C | 5 s | 6.6–7.7 s | 3.7–3.9 s | 7 s | stopped after 25 s or more | **12.3–15.1 s** |

These bound the misses:

- A takeover needs an election, three calls to the bucket and three commits [in series](warm-successors.md#where-feed-as-milliseconds-go), which come to about 320 ms.
- The second tier is made from the first, so it adds its own gate, upload and two commits.
- On a busy machine, five nearly idle writers used 1.1 cores, which is 560 ns a point at this peak. [Each standby](standbys.md#the-cost-since-then) adds about 50 ns on A and 180 on C.
- Summing a minute of C takes about 7 s of one core, and the same two cores also ingest, fold and check merges.

The backlogs' targets are those for ten minutes, cut in proportion. Late points, backfills, bytes a point and backlogs on eight cores were measured only [at earlier commits](README.md#the-engine).
The worst save gap in 100 trials has not been measured. The design scale is measured [on separate machines](#separate-machines-and-long-runs).

## Dashboards

```sh
keelson bench dashboards --realistic --small-readers --readers 4 --compactors 3 --files 1000 --trials 1 --duration 6s --settle 33s --queries 200
```

A fleet of 14,000 turbines has a day of history, with one raw point a minute and rollups of full size. Each reader has two cores, and is asked in InfluxQL.
The figures are from one run of `d74177fe` on 24 cores, with the comparison below on the other 8. No answer was wrong. Bold figures miss their targets.

| | Target | Measured | Bucket requests a query |
|---|---|---|---|
| A day by site, cold | 3 s | 1.9 s | 2,916 |
| The same after a new minute: median; worst | 140 ms | **186; 327 ms** | 4.5 |
| 15 minutes by site, queries a second for a core | 50 | 266 | 0; 176 cold |
| A random turbine's day, cold | 50 requests, 3 MB | **7.5 MiB** | **118** |
| The same, queries a second for a core | 100 | **76** | 5.8 |
| Latest values, warm | 50 ms | **205 ms** | 5.7; 755 cold |
| 200 mixed queries a second at peak ingest on 8 cores, p99: the first 20 s | 0.5 s | **6.7 s, and 15 of 4,000 failed** | 4.8 |
| The next 20 s | 0.5 s | **0.83 s** | 0.8 |
| The next 20 s, through a failover | 0.5 s | 0.36 s | 0.5 |

A refresh waits for two requests in turn, and a cold reader needs seconds of both cores for the day. A turbine's cost follows the number of its files.
Merges seem still to have been under way in this run, since warm queries made requests. [The journal](dashboard-speed.md#two-runs-of-a-day) has a better run of an earlier commit, and what bounds each miss.
A range that [begins within a minute](../docs/reference/influxql.md#name-the-raw-table) costs more at the full rate of points than it does here.

`79c5c2f` has no InfluxQL, and takes too long to load a day. So both builds ran three times in turn with `--history 1h --settle 0s --duration 2s`, and without `--readers`, `--compactors` and `--queries`.

| Through `Query`: cold requests; cold MiB; queries a second for a core | `79c5c2f` | `d74177fe` |
|---|---|---|
| An hour by site | 302–306; 46–49; 4–5 | 234–250; 22–31; 284–347 |
| 15 minutes by site | 76–78; 13; 16–18 | 60–70; 6–7; 165–197 |
| A random turbine's hour | 302–310; 45–49; 14–17 | 190–195; 17–19; 37–62 |

## The catalog and the fleet

```sh
BARE="--compactors 0 --files 0"
keelson bench crowd $BARE --planted 100000000 --crowd 250 --readers 1 --trials 1 --duration 4s
keelson bench feeds $BARE --writers 5 --readers 2 --batch --rate 10000 --duration 4s
keelson bench listing --writers 1 --readers 1 --compactors 0 --files 4200000 --duration 4s
keelson bench ceiling $BARE --readers 1 --changes 500000
go -C internal/lab/bench/etcd run . ceiling --readers 1 --files 0 --changes 500000 --timeouts default --voter-prefix "env GOGC=400"
```

The crowd had all 32 cores, the feeds 24, the listings 6 and each ceiling 8, beside other runs. The first five rows are of one run, and the release's are from two earlier ones.

| | Target | `79c5c2f` | `d74177fe` |
|---|---|---|---|
| At 100 million files, a cold reader is ready; has listed 25,000 files | 1; 2 s | 16 to 20 s | 0.51; 0.75 s |
| Its peak memory, MiB | 512 | 6,853–7,161 | 266, in 4 s |
| The last of 250 is ready; has listed | 5 s | not run | 4.1; **5.1 s** |
| The leader's memory | | 8.0 GiB | 7.5 GiB |
| A follower's restart | | 3.4 to 5.6 s | 3.2 s |
| With 2,000 feeds at 10,000 changes a second: save p99 | 30 | 939–1,539 | 17–21 |
| Visible p99 | 60 | 30,000 | 46–50 |
| A feed's bytes for a change of one file; with swaps | 45 | 135–141; 146–152 | 36; 54 |
| Listing 1,046 files: median; p99 | p99 1 | 3.7–4.1; 6.7–16 | 1.7–2.0; **3.4–3.9** |
| The most changes a second, in batches of 256 | Twice etcd's 61,000–76,000 | 60,000–74,000 | **78,000–82,000** |

The crowd shares its cores with the writers, so save p99 was 2.4 s while it started. At 10,000 changes a second it overloads one machine, and an earlier run took **14 s**. A time limit cut short two of the release's runs of one-file changes.
A listing of a single file takes 1.5 ms at p99, so the call alone misses that target. The most changes are bound by the leader, which applies them on one thread.

### With writers down

```sh
keelson bench degraded $BARE --realistic --go-client --readers 1 --duration 11s
keelson bench zone $BARE --realistic --go-client --writers 7 --readers 3 --rate 10000 --duration 15s
```

These had 5 and 13 cores and a small catalog. Both builds were called through the new Go client.

| | Target | `79c5c2f` | `d74177fe` |
|---|---|---|---|
| A save with all three writers: median; p99 | median 12 | 21; 28–30 | **18**; 23–24 |
| With two of them | median 100 | 181–186; 397–461 | 88–95; 235–287 |
| The leader's zone, with three of seven writers, is frozen | p99 300 | 211–213; 414–965 | 125–138; 295, **422 and 645** |
| It returns, and all of it is current after | 5 s | 2.1 to 2.8 s | 2.1 to 2.7 s |

The added delays alone take 9 ms of a save. A bare majority also records its saves in the bucket, one write at a time, so a save waits for the write that is under way and then for its own.
The zone's figures include its election. [The journal](fleet-tails.md) says what each change gained, and what stops each miss.

## Overload

The leader of three writers was offered twice what fitted, and then half. These figures are of `48d82de`. Each build ran only once, with the four scenarios side by side on cores of their own.

| | Target | `79c5c2f` | Now |
|---|---|---|---|
| Two cores: what fits, in million points a second | | 2.1 | 5.4 |
| Saved, of that; the slowest refusal; back to normal | 80%; 1 s; 10 s | 115%; 0.1 s; 0.1 s | 84%; **1.6 s**; 0.4 s |
| 512 MiB: what fits | | 2.7 | 1.0 |
| Saved; the slowest refusal; back to normal | The same | **64%**; 0.1 s; 0 s | 100%; 0.8 s; 0.2 s |
| A store of 100 uploads a second: the same three | The same | **7%**, and most others failed; 0.4 s; 1.2 s | 104%; 0.01 s; 1.9 s |
| Requests to that store for each saved write | 1.2 | **201** | 1.1 |
| Unasked elections in 34 moves of the lead | 0 in 100 | 0 | 0 |

```sh
keelson bench overload --readers 1 --files 1000 --resource cores --feed C
keelson bench overload --readers 1 --files 1000 --resource memory --feed C --realistic
keelson bench overload --readers 1 --files 1000 --resource store --duration 20s
keelson bench moves --readers 1 --files 1000 --realistic --feed C --writer-cores 2 --window 20s --windows 1 --trials 34 --pause 2s --patience 10s
```

The release's runs of the cores and of the moves were stopped before their last checks. In the store's run, where all nodes shared three cores, each build had one election.
The slow refusals were not traced. A write waits up to 0.7 s for a core, and the time that its body takes to arrive comes on top.
Under 512 MiB a writer takes less than the release did, since unsaved points get only a quarter of its room.

If rollups must read from the same small store, it gets **1.25** requests for each that is needed, [in a simulated minute](transfer.md#the-leaders-reads).

## Undo, adoption and restores

### Undo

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

### Adoption

The leader of three writers adopts small Parquet files, in folders by hour and turbine, beside 300 changes a second. The bucket takes 40 ms. Each row is three runs on its own cores of an idle machine.
These figures are of release `13e2537`, which read only footers. An adoption now reads every value, and takes about twice as long for small files. On four cores, it took 1.5 s for 20 million sorted rows in 324 MB, and 27 s if they were shuffled among ten files.
The aim is 2,000 objects a second with no slower saves. Only the first row meets that rate, and in every row the p99 of saves rises.

| | Objects a second | p99 of saves before, ms | During | Runs in which the lead moved |
|---|---|---|---|---|
| 80,000 objects, 12 cores | 2,016 to 2,056 | 5 to 8 | 14 to 24 | None |
| The same with `--realistic`, 10 cores | 1,877 to 1,982 | 22 to 25 | 30 to 44 | None |
| 40,000 objects, with `--writer-cores 2` | 1,117 to 1,723 | 4 to 6 | 22 to 41 | One |

An adoption takes at most 1,200 objects a second, or 2,400 with `--allow-repeats`, and fewer while its writer's cores are busy. A million objects were adopted only once, without that pace: at 3,393 a second,
while the leader's memory rose from 131 MiB to a peak of 831, which includes the files in its catalog. That run was ended before its answers were checked.

```sh
keelson bench adopt --writers 3 --readers 1 --files 10000 --duration 8s --store-delay 40ms --originals 80000
```

### Restores

These are three runs of `06d5039`, with three writers, a reader, a compactor and a bucket on loopback that adds no delay. Every disk is lost after 20 s at 0.98 million points a second into 10,000 tables,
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

## Separate machines and long runs

Seven writers of 8 cores and 32 GiB ran in three zones, on a bucket that takes 40 ms, and 300 at p99. The machines' hosts took up to a quarter of their cores at times. Faults were applied from outside.
Each was tried once, and no answer was wrong. The release's figures are from other machines of the same size.

```sh
keelson bench windows --url URL --feed C --gateways 500 --gzip --window 1m,2m --windows 6 --queries 200 --files 0
keelson bench outside --url URL --files 100000000 --rate 10000 --go-client --duration 270s
```

| 7 million points a second, and as many series | `12ab31f` | `79c5c2f` | Target |
|---|---|---|---|
| The minute is whole, in calm | **1.0 to 1.6 s** | 130 s, and only one in six minutes | 1 s |
| After a crash; a freeze; a handover | 1.9; 1.9; 1.4 s | | 5 s |
| The second tier: its first window; in calm; after a fault | **5.1; 2.7**; 3.7 s | 166 s | 1; 1; 5 s |
| Terms, for three faults | 3 | 11 | 3 |
| Write p99; query p99 | 585; 21 | | 1,000; 500 |

| 100 million files, 10,000 changes a second, 397 readers and no points | `12ab31f` | Target |
|---|---|---|
| Save p99 in calm, over each 10 s | 22 to 138 | |
| The leader's zone is cut off: the first save; the p99 of those 10 s | 593; **1,255** | p99 300 |
| Save p99 for the rest of the cut, while readers join | 202 to **304** | 300 |
| The zone returns after 70 s: its last reader is current | Within about 10 s | 5 s |
| Paged readers lost; their peak memory, MiB | 0; 440 | 0; 512 |

### Two hours

```sh
keelson bench endure --realistic --writers 5 --gateways 28 --files 0 --rate 100 --queries 10 --window 1m,10m,1h --pause 15s --duration 2h --node-flag=--memory=2GiB
```

This ran once, at `61d84e7`, on six cores of a busy machine. It sent 392,000 points a second beside dashboards, retention, erasures, readers that came and went, and 38 faults. None of its 29.7 million checks found a wrong answer.
From minute 35 on, writers used 600 to 870 MiB of memory and under 200 MiB of disk, and the bucket took 67 to 74 writes and 249 to 267 reads a second.

**Two figures were not flat, and neither has been traced.** The bucket held about 2.4 GiB for an hour, and rose to 3.0 in the last half hour. The largest reader held 1.1 GiB, but six of the last eight readings were 2.6 to 3.5 GiB.
Those may be of other processes, since the benchmark also looks up the process ids of readers that have ended.
