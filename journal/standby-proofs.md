# What a promotion must prove

Testers found six ways in which `promote` said "every point" and lacked some. Each time it had taken something on trust: any stopper for its own, no name for a copy, a later epoch for a restore, and a segment for its objects.
[It now needs three proofs](../docs/internals/mirror.md#a-promotion).

## What was weighed

| Question | Chosen | What lost, and why |
|---|---|---|
| How does a promotion know that a place is a standby? | The claim keeps its name, and where that is lacking or marked as removed, the cluster's latest state decides. | The claim alone. No mirror need have run since `standby add`. To load that state always would add its time to every move. |
| How does a mirror know that its cluster has moved? | The new bucket's report names the old one. | The old bucket's stopper, which a lost region never gets. Or only to drop the standbys from a copy, which a `standby add` in the drill undoes. |
| How are the objects proven? | A listing before the fence, while the loop follows the archive | To trust the last sweep, which may be minutes old. To list and then catch up, since a long listing outlasts the archive's trimming. |
| Is a stopper that lies ahead taken back after a failure? | No. It counts once it is reached, and the command says that the cluster may stop. | A second promotion may already have seen it reached, and would then be wrong. |
| How does a move keep plain commits? | [It announces itself](bugs/move-loses-plain-commits.md), and they wait for the archive from then on. | To let them always wait beside a standby, which broke P4. The old writers' logs, which a promotion may not reach. |

## What the proofs cost

A move of 20,000 files was timed once on each build, on crowded cores. The old bucket was 80 ms away, and each page of the standby's listing took 30 ms more than the store's own time.

| | Release ad291e16 | With the proofs |
|---|---|---|
| Before the fence, while writes go on | 2.4 s | 4.2 s, of which 23 pages took 1.6 |
| From the fence to the end, while writes pause | 0.4 s | 0.3 s |

So the pause is the same. 10 million files were not run. By arithmetic their 10,000 pages add 5 minutes before the fence at 30 ms a page, and 12 at the 70 ms of this run.
The pages are read in turn. The catalog's keys could split them into ranges that are read at once, which was not built. A promotion whose old bucket is lost takes no listing, and is as quick as before.

## The model

`TestOperators` takes 40 steps for each seed: writes, merges, adoptions, two standbys that are added and removed, mirrors on the right and the wrong bucket, copies, drills, lost objects, restores, and promotions with wrong addresses or broken off at any write.
300 seeds found nothing on the fixed code. Each fix was then taken out, for 60 seeds:

| Taken out | Seeds that failed |
|---|---|
| A stopper counts only for its standby | 4 |
| A mirror changes its source only along a move | 1 |
| A copy inherits no standby | 35 |
| The claim keeps its name, and the cluster is asked | 16 |
| The listing | 4 |
| The old bucket is no standby and no older copy | 4 |
| No adopted file is forgiven | 0, since the listing then copies it |

It has no holds, erasures or restores that go back, and no writer that races a promotion. Scripted tests and `TestStandbys` have those.

## What stays

After `--lose-the-rest`, an old cluster confirms writes for as long as it is cut off. [It stops once the mirror reaches it](bugs/old-cluster-runs-on-after-a-promotion.md).
