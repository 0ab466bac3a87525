# A promotion called a merged file lost after a restore

**Found** by a tester (a model): `promote-calls-a-merged-file-lost-after-a-restore`.

**How it showed.** Every promotion advised `drop-file` on a sound bucket.

**Cause.** It judged by the ended epoch's state, and looked for a later epoch only after more quiet than its patience.

**Fix.** A promotion that has seen a later epoch leaps at once. A mirror reads the cluster's claim at a restore's stopper, and whenever an object is lacking.

**Cost.** None.

**Test.** `TestAPromotionFollowsARestoreWhoseEpochHasMergedTheOldFiles`.
