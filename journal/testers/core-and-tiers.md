# The core at ad291e16, recorded under load and faults

The tester is a model. It had under an hour and three crowded cores.

## The checker

`checker.patch` adds these:

- **`-ambush`.** The store holds a job's request while a chain's owner writes, overwrites, deletes, undoes or changes a policy, and it delays the other tiers' uploads.
  With the new chain `tiered`, the usual rules catch `top-tier-lands-with-the-sums-of-a-job-that-never-landed` on the unchanged program: in 2 of 2 runs, and 3 of 24 ambushes.
  A tier lands ahead only above a *folded* lowest window. My first two runs lacked that, and missed it.
- **`-erased`.** Once a delete is called erased, pyarrow reads every object that is left of its chain, listed or not. None may hold a value that the delete took.
  On a store that only pretends to delete, the rule broke for 16 of 27 deletes, as it must.
- Chains with scattered backfills, with tiers that expire before the raw points, and with changing series.
- The rule ZONE1 ignored the second load's writes, and so raised false alarms. That is mended.

## Finds

No new cause was found. One earlier lead is now a case: **`top-tier-counts-points-of-an-erased-delete`** (DEL2, DEL4, ROLL6). It is the bug above, with a delete in place of the late point.
The delete is called `erased`, while the top tier, and InfluxQL on the raw table, still give the value. That was so for 6 of 6 deletes, and 0 of 3 in the control.

A build whose `follower.confirm` demands `handed.job == f.below` passed that case, and two recorded runs with 31 ambushes.

## What held

**On the unchanged program,** 13 recorded runs of 100 to 420 s had three to five writers. About 775,000 values were compared with the model, and only the bug above gave a wrong one. No saved change was lost, but for those that a restore was told to give up.

- The runs drew from kills, pauses, power cuts, changes of members, lost zones, old and wiped disks, lost answers of the bucket, held uploads and restores. Each run drew only some of these.
- Nine had the default undo window.
- 197 deletes that were called erased on a sound store left no value in 10,601 reads of objects. Those runs had a grace of 10 s and a horizon of 30 s.

**To look for leads,** a build with that fix and tiny thresholds made every window folded, striped and open to additions, and merged rollups within seconds. Four runs compared over 670,000 values, with no wrong one.

I read the code of folds, additions, carrying over, generations of merges, veils, undo and the sweep, and saw no further hole.

## Broken rules that were not traced

- `criticalZones` named a zone with no fault, for under a second, in three runs. Two of those were of the patched build. Crowded cores may explain it.
- A learner did not follow its zone (ZONE2) in one run of the patched build, in which the recorder itself stalled.

## Leads

- Take a top tier whose retention is shorter than those below it, with backfills, deletes and the default undo window. Its `wholeUntil` stayed in time that is past its own retention, until the run ended, in 2 of 2 such chains. No value was wrong.
  A guess: a window that is made again from a partly expired source is short, and is then only veiled and never taken. That could last for 72 hours. `-chains shorttop` showed it.
- By reading, `restMark` in `internal/node/rest.go` leaves out embedded values. A cluster that only sets those would rest, and its witnesses would lag by 2 minutes, which weakens DISK4.
- Not tried: striped folds at their real size under ambush, erasure at the default grace, faults on an idle cluster, wrong clocks, full disks, TLS and standbys.
- `-erased` does not look at sums, sketches, checkpoints or the archive, and samples 40 series of a wide delete.

[This patch](../promise-checker-tiers.patch) has the changes to the checker.
