# Writers that restart during a restore's watch trust the ended epoch for 40 s more

**Open.** Ending every writer's process before a restore avoids it.

**Found** by a tester (a model), in every run that it made. It repeats in the simulator.

**How it showed.** Five writers lost the bucket and two died, so nothing was saved. From 15 s into a restore's watch the other three were restarted, one after another. After the restore the two started again, still with no bucket. The ended cluster confirmed 381 commits that the restored one lacks.

**Cause.** `voter/work.go` begins its 40 s anew at each start of the process. Two peers that are near the end of their own 40 s vouch for a restarted writer, which then vouches for the next. So the trust is handed on with no work and no sight of the bucket. The restore's watch does not notice a short restart.

**Tried.** Let the word of peers end a doubt only once this run has seen work, that is, once `work.saved` has held. No message changes. In the simulator the ended cluster then confirms nothing, and a strong quorum of which under half restarts still needs no bucket.
It stays out because there was no time for the long tests, fresh seeds, mixed releases or real processes. It would keep a restarted writer in doubt until an entry is saved, which may stop a rolling restart while the bucket is down.
