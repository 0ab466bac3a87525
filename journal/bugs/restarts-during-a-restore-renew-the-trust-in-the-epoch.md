# Writers that restart during a restore's watch trust the ended epoch for 40 s more

**Found** by a tester (a model), in every run that it made. It repeats in the simulator.

**How it showed.** Five writers lost the bucket and two died, so nothing was saved. From 15 s into a restore's watch the other three were restarted, one after another. After the restore the two started again, still with no bucket. The ended cluster confirmed 381 commits that the restored one lacks.

**Cause.** `voter/work.go` begins its 40 s anew at each start of the process. Two peers that are near the end of their own 40 s vouch for a restarted writer, which then vouches for the next. So the trust is handed on with no work and no sight of the bucket. The restore's watch does not notice a short restart.

**Fix.** Until a run has seen work, the word of peers only lends it their trust. It says so in its pulses, vouches for nobody, and doubts again once no peer vouches. So no trust outlasts the 40 s of a writer that saw the cluster at work, or the bucket. [A sight of the bucket through a peer](peers-sight-renews-the-trust-in-the-epoch.md) is a twin that it missed.

**Wrong guesses.** The first try let the word of peers count only after work was seen. Three tests failed: a restarted writer refused changes for a moment, and on a slow bucket a bare majority missed the 10 s.
The second kept borrowed trust only while enough peers vouched. A writer then lost it when it learnt of a second voter.

**Cost.** One more field in the pulse, which earlier releases ignore. A writer that has just restarted vouches for no other until an entry is saved or it reaches the bucket.

**Test.** `TestWritersThatRestartInTurnDuringARestoreVouchForNoEpoch`. `TestAStrongQuorumOfWhichUnderHalfRestartsNeedsNoBucket` holds the other side.
