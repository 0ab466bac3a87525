# A standby that was copied over again gave the state of its last drill

**Found** by a tester (a model): `restore-of-a-refreshed-copy-gives-the-last-drill`.

**How it showed.** It had 100 of 1,000 points, and claimed all.

**Cause.** The drill's checkpoint had the highest epoch.

**Fix.** A restore refuses a claim that is below a checkpoint, an ended epoch whose archive goes on with no fence, and a checkpoint that lacks the nonce of its epoch's report.

**Cost.** One listing for each earlier epoch. The copy must be made again.

**Test.** `TestACopyThatWasRestoredAndThenCopiedOverIsRefused` and `TestTheCheckpointOfADrillDoesNotPassForTheOriginalsOfTheSameEpoch`.

To restore the original's epoch and ignore the drill's was ruled out. The drill's deletes lie among the copies of orders, under the same cluster id, and a later restore would repeat them.
