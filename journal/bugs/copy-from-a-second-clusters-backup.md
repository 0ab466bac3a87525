# A copy from a second cluster's backup brings erased rows back

**Who found it.** A tester of orders.

**How it showed.** A drill's backup was given to production's `backups copy`. No delete was repeated, and all 50 erased rows were in the new table.

**The cause.** The drill's indexes are far above production's, so every delete seemed to be earlier.

**The fix.** The cluster refuses a backup from beyond its own index, or whose epoch began with another nonce than that epoch's report has.
The first fix compared the nonces of the two states if their first terms were equal. A tester passed it after one restart, which makes the terms leap.

**The test.** `TestACopyRefusesTheBackupOfASecondCluster`.
