# The lasting phase

40,000 seeds passed on a release whose rule for the lead failed seven plain cases. The search asked for two saves and one rollup, with the
load stopped and the majority pristine. Its bucket was ideal, and each connection had a link to itself.

## What was added

| | |
|---|---|
| A phase | 45 s of ten changes a second, with a rollup always due. A minority keeps its faults, which may come and go |
| A hardship of the majority | One of twelve, from slow disks to a link that carries a fifth of the load |
| A handicap | One writer that the majority needs has no bucket, cannot read, or has a tenth of its CPU |
| A past | Up to three faults that have ended |
| The bucket | Quick errors, 409 to overlaps, conditions before bodies, slow listings, one write a second |
| Links | A bottleneck that connections share, and a fixed delay |

One seed in eight has the phase, since it costs about 2 CPU-seconds against 0.3 for the rest. Half of those get production's log, batches
and horizon, without which the slow hardships fail for the search's own reasons.

## On the second release's rules

This simulator was built against 9824077, with only the staleness mended. Of 4,000 seeds with the phase, 502 fail. The check of the
ledger's rate was left out, since it fails most bare majorities and would hide the rest, and a request was given 31 s.

| The case on real processes | Seed | What it saw | Seeds like it |
|---|---|---|---|
| The leader has no bucket, and the others are throttled | 6,480 | No rollup for 45 s, and no new term | 16 |
| The same in a bare majority | 5,184 | Nothing saved for 45 s | 8 |
| A starved leader, after faults that have ended | 4,592 | It leads on | 7 |
| A leader that cannot maintain, on a slow bucket | 816 | A rollup is 17 s late | 4 |
| A crash on a store that answers 409 | 17,272 | Nothing saved for 45 s | 39 |
| Slow disks and a narrow link | 15,320 | Nothing saved for 39 s, and 14 terms | 6 |
| Rollups on one core | 936 | 5 terms | 31 |

The second row was missed by the first 1,500 seeds, and the sixth only grazed. A bucket that answers 503 to one writer and an uplink of
20 KB/s were then added, along with more seeds. One core is a model: while an executor call runs, the loop waits 25 to 75 ms for each turn.

## The three plants

Three rules of trust matter only if a disk is rolled back inside one election. A restart takes a third of a second and an election a few
round trips, so no mix of independent faults got there in 1,000 seeds. `faults_votes.go` holds an election open in three ways, in one seed
of ten. The seeds draw the cluster, the roles and the delays, but the schedules are aimed, as `swamp` is. They show that the checks work,
and say little about a fourth rule of that kind.

| Rule taken out | First seed |
|---|---|
| The ledger gives a term to one candidate | 18 |
| The ledger elects no log that lacks its entry | 84 |
| A vote counts only for the process that asked | 24 |

## The search's own faults

- Seed 7,013,021 of 9824077 compared a snapshot's term with the term on a stalled disk. The check now uses the term of the leader that
  asked for the snapshot, which is what the writer goes by. With that alone changed, the seed passes.
- Each message waited for the bottleneck's queue by itself, so heartbeats fell ever further behind, where TCP would pack them together.
  A third of the seeds with a full link failed for that, and then one in fifteen.
- A file that compaction had removed a moment ago was taken for an orphan, in 2 seeds of 100,000. It now has its grace and 2 s.
- A sender went on waiting for a bottleneck after the fault had ended.
- A request had to be answered in 15 s, and the product allows a long change 30. Through a shared link its copies cross one after another,
  so in a run that has had one, a change of 64 KiB or more gets 31 s.

## What it found in the new code

The first sweep was of 28,800 seeds at c5127af, and 139 failed.

| Seeds | Cause | Fix |
|---|---|---|
| 26,645, P3 | A grace counted from the leader's last tick, which can be before the removal was applied. An object went early, by up to 40 ms | The count starts a stride later in that case |
| 3,641 and others | An old copy of a founder's disk took itself for a sole voter, skipped the write of its new term, and so answered no pre-vote, for good | Only a writer that is about to stand skips it |
| 2,894 and others | A restarted writer waited 30 s for a dead peer to read the records | It goes on trying itself |
| 19,872 | A learner's request started its wait anew at each writer | The learner has a limit of its own |
| 1,150,949, in a later sweep | A deposed leader called a writer removed that it had never seen join | An absence counts only once a majority has confirmed the leader's state |

## Where it stands

Each run had `-timed`. No seed of the last three lost data or broke P1, P2, P3, P5 or P6; the one wrong answer is the removal above.

| Commit | Seeds | Failed | Of those, in the lasting phase |
|---|---|---|---|
| 374fc51 | 100,000 | 370 | about 110 |
| a978eb7 | 200,000 | 255 | 207, of about 20,000 that have it |
| acad327, with shorter timers | 50,000 | 115 | 105 |

So the aim of 200,000 clean seeds is missed, and the phase's time limits stay behind a flag. At a978eb7 most failures are a rollup that is late
behind handovers, on slow disks (55), a slow bucket (33) or a full link (24). In 35 seeds nothing was saved for over 10 s. In 35 others a bucket
that throttled every writer ended a term. The shorter timers made two kinds far more common: no save on a full link (51 in 50,000) and
elections on one core (21).
