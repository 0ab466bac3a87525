# The independent promise check

`keelson chaos` and the simulator import the product's types and were written beside it, so they could share a misreading
with it. `verify/` was written from the design, the README, `docs/` and the public `.proto` files, with Go's standard library
alone, before any of the product's source had been read. Drafts of those pages were used too, and hinted at findings 1 and 3.

## One load and one checker

At first `chaos` had a load, a record and 15 checks of its own, and `verify` had 32 checks and a rig of its own. So the stricter
checks never saw a partition or a failing disk, and the stricter faults never met them. Both now use `internal/lab/promise`.

| Option | |
|---|---|
| Keep the module `verify`, and import it from `chaos` | Needs a `replace` directive, which `go install ...@version` refuses. |
| Build on the checker of `chaos` | It used the product's types and client, which is what independence rules out. |
| **Build on that of `verify`, inside the main module** | Chosen. A lint test lets it import nothing else in the module. It may use libraries. |
| Use it in the benchmark and the simulator too | Not done. The benchmark keeps sums, so that checking does not weigh on it, and the simulator checks inside the nodes. |

| Lines, without tests | Before | After |
|---|---|---|
| Records and checks | 2,502 | 1,845 |
| Loads | 1,626 | 1,138 |
| All of `chaos`, `verify` and `promise` | 6,068 | 4,701 |

The 32 checks of `verify`, listed below, all stay. The 15 of `chaos` are now the headings of its report, and this is what each added:

| Check of `chaos` | Added |
|---|---|
| A saved change is never lost | Every node's last listing; changes that were only seen; retries of deletes and policies |
| A refused change is never applied | A 503 that says "nothing was written" is held to it |
| Queries hold each saved point once | Queries of all series; stray and repeated rows; resent writes; retention that changes |
| Only writers vote and lead | Roles as they were started, not as they are reported; the nodes that runs name |
| Each window lands once | Nothing |
| No maintenance is skipped | New: *no retention or delete is left undone*. Every file that left the catalog must go, not a sample |
| An old term has no effect | New, from the bucket's log: *every write is conditional*, *the bucket refuses an old term*, *all work passes the gate*. Swaps of the head |
| No live object is missing | Deletes in the bucket's log, against later listings |
| A writer leads within 10 s | Faults as intervals that overlap; `--slack` |
| No majority means explicit refusal | New: *spared nodes save or refuse, and serve*, which needs no probes |
| Leader reads are linearizable | New: *porcupine finds an order*, as a second opinion on the indexes |
| An answer matches its index; a watch has no gap | Nothing |
| An answer is as fresh as labeled | Listings of the engine's tables |
| Nodes recover by themselves | Nodes that end by themselves |

The 38 checks have 96 planted bugs. The old rig's faults that `chaos` lacked moved there: a frozen bucket, everything down at once,
a lost disk with no bucket, refusals during that trap, and readers that start in an outage or end by SIGTERM.

Two checks had to learn of faults that they had never met. A node is not held to "ready throughout" if its process restarted between
two probes, and a read is not taken for the leader's while a second process answers to the leader's name.

`verify` used to wait out the retention at the end, which takes 20 s. The load now waits for what is due, shortens the retention, and
waits again. The shortest fault test takes 8 s in all.

A wrong guess: that a cluster on a shortened log would be seen to save. Every change removed listed files, which that log lacked, so
all met a conflict and the test passed on a build with the fault. One change in five now removes nothing.

On two clusters that shared four cores, `keelson chaos --duration 200s` with seed 1 and 5 writers, and seed 2 and 3 writers, broke no
promise. The worst gaps in saves were 2.5 s and 2.6 s. Seeds 3 and 4 ran likewise under the rule that trusts no single disk, and
broke none, with 1.4 s and 1.9 s.

The rest of this page, but for the checks [at 9d09664](#the-check-at-9d09664) and [at 270ddbf](#the-check-at-270ddbf), is about the first `verify`.

## How it decides

- **No search for a linearization.** Every answer carries a log index, so the product names the order itself.
  The checker rebuilds the log from acknowledged changes, holds each listing against the state at its index, and
  holds the indexes against real time. That is exact, covers stale reads too, and needs no timeout.
- **Unknown outcomes are resolved.** Every change adds a file of its own, and a file is removed only after a listing has shown
  it. So each unanswered change shows up with its index, or was never applied.
- **A point is a register.** A write of points returns no index, so it is placed between the changes around it. Each write has a
  unique value, and a query asks for one row a point. A write with no answer may land at any later time.
- **One clock**, the recorder's. It also probes each node's `/readyz` four times a second. The 2 s for a refusal is extended
  only by the slowest such probe of that node at that moment, and a node that missed a probe is not timed. The 10 s has no allowance.

## The promises

Observations are summed over the first seven runs below.

| Promise | Checked by | Observations |
|---|---|---|
| P1 a saved change is never lost | The last listing holds it, unless a later change removed it | 154,536 |
| P1 a refused change is never applied | No listing or watch shows its file | 114,493 |
| P1 a retry gets the first answer | Same index and term, or the same conflict, up to 40 s later | 113,067 |
| P1 an id is used once | Another body under a saved id, and a saved file under a new id, fail | 5,383 |
| P1 only live files are removed | Replaying the log | 231,229 |
| P1 a conflict has a cause | Some change had removed one of its files | 93,816 |
| P1 a point holds its latest value | The register; also counts once, whole or not at all, refused never seen, retention never early | 3,131,555 |
| P2 only writers vote and lead | Every status | 41,336 |
| P2 a term has one leader | Every status, and its history of terms | 41,336 |
| P3 maintenance lands once | A window lands again only for newer inputs; a delete once | 32,196 |
| P3 no window is skipped | Each saved write has a later run for its window | 34,048 |
| P3 only a term's leader lands work | Each run names the leader of its term | 32,196 |
| P3 terms never fall along the log | Changes and runs, by index | 197,711 |
| P3 the head's term never falls | Reading `_keelson/head` 20 times a second | 49,320 |
| P3 rollups equal the raw data | The raw data, or the writes where that has expired; never too many meanwhile | 118,417 |
| P4 a majority saves within 10 s | The gaps between new saves | 145,851 |
| P4 a minority saves and confirms nothing | Changes, writes and reads while it is down | 116,025 |
| P4 a minority refuses within 2 s | `unavailable`, with the detail | 23,165 |
| P4 a ready node keeps serving | Plain listings between two ready probes | 107,764 |
| P5 changes and confirmed reads are linearizable | Indexes against real time | 251,935 |
| P5 the leader confirms every read | Reads on a node that led before and after | 38,559 |
| P5 a listing is the state at its index | The rebuilt log, with every field of each file | 288,056 |
| P5 pages are of one index | Each page's label | 71,672 |
| P5 an answer is as fresh as labeled | The newest index known that long before | 470,996 |
| P5 read options are met | `minIndex`, `maxStaleness`, `linearizable` | 180,364 |
| P5 a watch has no gap | Each message against the rebuilt log | 355,392 |
| P6 the cluster recovers by itself | Ready and caught up after every fault. An early vote shows under P1, P4 and P5 | 56 |
| a delete is honoured at once | Queries at or past its index | 170,765 |
| only expired writes are refused as expired | Each 422, and writes a day old | 31,624 |
| no listed object is missing | Fetching it up to a grace later, and all at the end | 31,118 |
| expired objects go | Sampled keys are gone at the end | 5,104 |
| foreign objects stay | Three planted objects | 21 |

Tried by hand, once, and found true: the limits and error codes in `api.md` (the size limits at and just past each edge), filtered and paged listings of
20,000 files against a model, line protocol's odd inputs, chains of rollups through deletes and changes of policy, retries of
deletes and policies, `ifIndex`, the table of rights for eight kinds of caller, revocation, the Host and Origin guards, the list of
metrics, exit codes and guard rails, lateness rising with no leader, a frozen bucket, a second process on a directory and on its
copy, `object_gone`, and a dead reader's expiry (29.8 s).

| Not checked here | Why |
|---|---|
| Durable before acknowledged | A killed process keeps its unsynced writes. It takes `remote` under real power loss, or `keelson chaos`. |
| Partitions, slow disks, wrong clocks | `local` has no such faults. They come from outside, with `remote`. |
| The bucket answers 412 to an old term | Clients do not see the bucket's log. They see only the effects: terms in order, work by the term's leader, no object missing. |
| The lead moves to a healthy writer, once | Clients cannot see sickness. |
| The first 3 s without a majority | `promises.md` allows an unknown outcome then, which is narrower than the design's "within 2 s". |
| A disk copy newer than its witness, with a bare majority | A stated limit. The copies that meet a bare majority are at least 4 s old. |
| Damaged disks, a rolled-back cluster, the age of seals, the start-up probe, frozen-window notices, stale ingest and watches, shedding, parked jobs | Left to `keelson chaos` and to their own tests. |
| Restore, embedding, deployment, figures, most limits on counts and queues | Left to their own tests. |

## Does it catch anything?

Its tests plant 56 violations in an honest record, at least one for each check. Two bugs were also planted in the product:

| Plant | Result |
|---|---|
| Staleness divided by 4 | 92 of 2,348 labels failed in 20 s. |
| A restarted writer clears itself | **Not caught**, and rightly: the witness in the bucket still set the old disk aside. |
| The same, and no witness check | 13 promises broken by one fault. |

## Runs

On one shared 32-core machine, at load averages of up to 270, with readers coming and going throughout.

| Commit | Writers | Seed | Load | Operations | Faults | Readers added | Terms | Longest gap with a majority | Broken |
|---|---|---|---|---|---|---|---|---|---|
| 4ae30c7 | 5 | 2 | 8 min | 180,848 | 65 | 249 | 55 | 2.6 s | 1 (finding 2) |
| ca5654a with fixes 1 and 2 | 3 | 3 | 8 min, at 1.5 times | 238,682 | 69 | 221 | 50 | 2.7 s | 0 |
| 62efbac | 7 | 4 | 8 min | 191,755 | 70 | 246 | 77 | 2.5 s | 1 (finding 4) |
| 94f3f31, with fix 4 | 7 | 4 | 8 min | 191,298 | 70 | 229 | 75 | 2.4 s | 0 |
| 024bcf9 | 5 | 5 | 5 min, at 1.5 times | 154,080 | 39 | 142 | 42 | 2.4 s | 0 |
| 5115809 | 5 | 6 | 5 min | 116,545 | 41 | 155 | 38 | 2.4 s | 0 |
| 5115809 | 3 | 7 | 5 min | 116,896 | 47 | 144 | 37 | 2.3 s | 0 |
| 07ddd21 | 5 | 8 | 4 min | 90,143 | 33 | 121 | 30 | 2.3 s | 0 |

The runs under real power loss, partitions and wrong clocks are in [separate-machines.md](separate-machines.md).

The 19 kinds of fault are drawn in rounds; the first run had 18. The sharpest saves changes
on a bare majority, wipes or rolls back one of its disks, and runs that writer with those that lack the changes.

## Findings

The first three came from trying sentences by hand, and the fourth from load.

1. **The sweep deleted objects that were not Keelson's.** `invoices/00000000000000000000012345.pdf` went, because 26 digits parse as
   a ULID of 1970; so would about 1 in 128 upper-case hexadecimal names. The sweep now spares ids from over a year before the
   founding. Another program's object that is named with a real, recent ULID is still deleted. That is a stated limit, and falls
   short of the design's "objects that are not ours are never touched".
2. **An object did not outlive its file by the grace.** After a 25 s outage, with a grace of 5 s, it went in 2.53 s: the grace ran on the
   destructive clock, which was catching up at twice the speed of time. The checker had allowed half the grace, from the design's
   wording, which is how load missed it. Stamping tombstones with the wall clock was rejected, since one wild reading would block
   the queue for years. The grace now starts later by the clock's lag, and by one grace at most. The checker demands all but 1 s of it.
   Checked again so, the first run's record fails in 21 of 5,485 observations; the runs after the fix pass.
3. **A backfill into a frozen window is saved and never rolled up**, once retention has been lengthened. A draft of `promises.md`
   said that it is refused. The page was corrected, and the policy counts such files, before this was reported.
4. **A reader that started during an outage left changes in doubt** instead of refusing them: 6 of 3,789 answers, in the first run with
   7 writers. Its clock of "a leader was last named" began at zero, so for 300 ms it took one for granted. It now waits to hear of one.
   The checker had skipped nodes that missed the previous probe, and so saw only 2 of the 6. It now judges every answer, and the
   earlier records were checked again.

Missed: in the same hour the simulator found holes in P1, P4 and P6, and `keelson chaos` a wiped writer that saved an expired point.
All were in code that these runs had passed. Some hundreds of faults on real processes do not reach such narrow windows.

Seen and left: a query waits over 40 s on a bucket that hangs (a bucket call is bounded at 2 minutes), and the later pages of a
linearizable listing keep that label while their staleness grows.

## The check at 9d09664

The promises are P1 to P6 in the design, the README and `docs/promises.md`, and three rules: the lead is held by results,
no single disk is trusted, and a credential does its role's work and no more. Two clusters at a time shared six cores.

| Commit | Run | Writers | Seed | Load | Terms | Longest gap in saves | Broken |
|---|---|---|---|---|---|---|---|
| 9d09664 | `verify local` | 3 | 101 | 180 s | 22 | 0.6 s | 0 |
| 9d09664 | `verify local` | 5 | 102 | 180 s | 44 | 0.8 s | 0 |
| 9d09664 | `verify local` | 3 | 105 | 180 s | 41 | 1.5 s | 0 |
| 9d09664 | `chaos` | 5 | 103 | 150 s | 27 | 0.7 s | 1, the checker's (finding 5) |
| 9d09664 | `chaos` | 3 | 104 | 150 s | 17 | 0.8 s | 0 |
| 9d09664 | `chaos stale-leader` | 3 | 106 | 40 s | 4 | 1.6 s | 1, the checker's (finding 5) |
| 9d09664 | `chaos overload` | 5 | 107 | 50 s | 2 | 0.2 s | 0 |
| 9d09664 | `chaos reader-churn` | 5 | 108 | 40 s | 3 | 0.1 s | 0 |
| 766aa2f | `verify local` | 3 | 109 | 150 s | 27 | 0.5 s | 0 |
| 766aa2f | `verify local` | 5 | 110 | 150 s | 28 | 0.9 s | 0 |

Each run of `verify` bore on all 38 checks. A bare majority met an old disk twice, an empty one 4 times, and a failing bucket 3 times.
No run observed credentials, level 1, wrong clocks, a restore, the loss of several disks, a foreign bucket, the 30 days of a seal, or
the times for a handover. These were tried by hand:

| Tried | Result |
|---|---|
| Roll from the first release, back, forward again, and finish, under writes | 720 writes saved, each counted once, and none of 13 refused. The longest gap was 0.12 s. An early finish named who was in its way, and the old program refused the directory afterwards. |
| 2 of 3 writers with the bucket killed or frozen, three times | 17 of 18 commits were refused, in about 1.5 s, and never applied. One, sent as the writer died, was unknown after 2.7 s. `status` said `no_ledger`. Saves resumed within 0.2 s of the bucket. |
| `member safe-to-stop` with 3 writers | It said no within 1.5 s of the bucket's failure. Its message does not name the bucket. |
| A reader's and a compactor's certificate, on a writer and on a reader | Retention, delete, removal, transfer and ingest were refused. The link between peers was not tried. |

5. **The search for an order timed out on two sound records**, which was reported as a broken promise. It tried every subset of the
   listings that waited together: 589,843 tries for 18 operations. A change now waits for every listing of the state before it. The same records
   pass, and checking the larger takes 5 s in place of 71.
6. **A dead compactor's claim can stop all compaction of its shard's hour for the 2 minutes of its lease.** If late files lie on both sides of
   the claim, the executor picks them, `compactor.pick` drops the choice because its hull meets the claim, and nothing else is tried.
   That failed `TestCountsHoldIfACompactorDiesAfterItsUpload` once. It costs only time. Open at 766aa2f.
7. **`no_ledger` outlasts its cause.** For 6.1 to 6.3 s after the bucket returned, `status` said that changes are refused while they were saved.
   Open at 766aa2f.
8. **Line protocol is not refused within 2 s** by a bare majority whose bucket is frozen, if it still has a leader. It waits 15 s for its upload,
   and then says that nothing was written. Open at 766aa2f.

## The check at 270ddbf

The promises are P1 to P6 of `docs/promises.md`, and that a rollup is as whole as it says. Later commits are not covered.

**On separate machines, with TLS.** Five writers, 8 readers and 2 compactors bore `verify remote` for 350 s. The faults were:

- power loss on one writer, on two, on three, twice on all five, and on half of the learners; one writer came back with an empty disk;
- a split of two from three, a one-way split, and a three-way split with no majority;
- two kills of the leader, a freeze of 12 s that caught its successor too, pauses of 2 s, and two writers paused for 13 s;
- three disks held to 20 operations a second, and 1 Mbit/s between two writers and the other three.

None of 229,485 operations broke a promise, in 13 terms. The longest gap with a majority was 0.68 s; a majority counts as up from 2 s after
its processes start. With none, 1,691 answers were timed, and all were refusals in time. The three checks of the bucket's log, and that of
spared nodes, had no observations; `chaos` makes those. No run on real processes had wrong clocks, an upgrade, a restore or a wrong credential.

**`keelson chaos`**, each run alone on eight cores:

| Scenario | Writers | Runs | Worst gap in saves | Broken |
|---|---|---|---|---|
| `random`, 300 s | 3 and 5 | 5 | 1.4 s | 1 run, by the rig (finding 9) |
| `stale-leader` | 3, 5 and 7 | 3 | 1.4 s | 0 |
| `overload`, 80 s | 3, 5 and 7 | 3 | 0.3 s | 0 |
| `reader-churn` | 3 and 5 | 2 | 0.2 s | 1 run, by the rig (finding 9) |

**The simulator** ran 100,520 seeds with `-timed`, and 334 failed. None lost a change or gave a wrong answer.

| Seeds | Failure |
|---|---|
| 103 | A rollup was late |
| 98 | A long append was sent five times within a second (finding 10) |
| 97 | The ledger was written just over the bound of 6 times a second, and 7 at most (see below) |
| 18 | Nothing was saved for 10 s; 13 of them on long or full links |
| 13 | The lead moved too often, or throttling that all shared ended a term |
| 4 | A change was neither saved nor refused in time: seeds 32202177, 33100856, 33302376 and 34502340. Not examined |
| 1 | An old disk in an old term, which is the checker's fault (finding 11) |

9. **`chaos` can give a node a port that is taken.** These machines hand out 16384 to 32767 to outgoing connections, and the rig draws from
   that range. A reader could not listen, which was reported under P6; no other check failed.
   With Linux's usual range, the same two seeds broke nothing. The rig is unchanged.
10. **A new fault: long appends are repeated.** Two earlier sweeps had none. We believe that ef91c1d brought it: an append of 1 KiB now
    replaces the record of the last long one. Open at 270ddbf.
11. **`checkRestartTerm` can read a term that is a step old.** In seed 32900491 Raft was in term 3 from the moment that the writer was cleared.
    The pulse that set off the check left before the next `Flush`, and `Core.Leader` still said 2. Open.

### Were the changed tests as strict?

Reading the first append, the forwarding to a candidate, lifelines, the ledger's pace, hedged writes, the leap, the padding and the clock
found no schedule that loses a change, applies a refused one or gives a wrong read. It missed finding 10.

| Test | Verdict |
|---|---|
| `observer.Fetched` | Sound: a leader holds every saved entry of its own and earlier terms. |
| `findOrphan` | Was looser: a run could end before any spared file had gone. All that is dead at its first call must go again. |
| `checkAnswered` | Gave 31 s for the rest of any run that had ever shared a link. Now only if a shared link carried something while the change waited. **That is still looser than 15 s.** |
| The ledger's rate | 6 a second again, with a credit for each further term, in place of 10. It was set from 125 seeds, and 97 of about 12,500 exceed it, nearly all in one term. We left it failing. |
| `ALeaderHandsOverBeforeItStops` | 30 ms again, in place of 40. |
| Traffic under throttling | **Looser, and not restored.** Its first committed form allowed 2.5 times the idle rate, and fails: 105 requests became 422. |
| `PatienceFitsTheJitterSeen` | **Looser in one way:** the leader first learns from pauses of 20 and 35 ms, since a first one of 60 ms now costs a term. Its limit fell from 130 to 70 ms. |
| The chains of timers | As strict. One follows a wait that was replaced, and three are new. |
