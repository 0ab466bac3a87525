# A second cluster's backup was restored over the original

**Found** by a tester (a model): `backup-of-a-second-cluster-is-restored-over-the-original`.

**How it showed.** Erased rows returned, and the original's backups lost their holds.

**Cause.** Only the cluster id was compared, which a restored copy keeps.

**Fix.** The backup's epoch must be one that led to the bucket's, and must have begun with the same nonce.

**Cost.** None. A state forgets that nonce after 256 terms, and then passes.

**Test.** `TestTheBackupOfASecondClusterIsRefused`.
