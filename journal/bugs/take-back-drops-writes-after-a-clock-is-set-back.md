# Take-back called confirmed writes never saved, after a clock was set back

**Found** by a tester (a model) in the code, and then shown on processes whose wall clock could be moved.

**How it showed.** A writer's clock was ten minutes fast at a checkpoint, and was then put right. The writer confirmed six writes while the bucket refused its checkpoints, and died.
`take-back` said of each that it was never saved, and `release-sweep` did not ask. With a sound bucket it did not show in three runs, since a checkpoint follows the change of clock at once.

**Cause.** An object that the newest checkpoint does not know, and whose id is over a minute older, was taken for an abandoned upload.

**Fix.** From level 4 a flush states the index that it reserved. If that is above the checkpoint's, the object came after it whatever its id says, and is added. The index gives its rank and its deletes, so no clock is needed.
The report keeps the checkpoint's index with the object, for a later restore.

**Left.** Below level 4 an object states no index. Destructive time cannot stand in for the wall clock, since it lags after each outage, and abandoned uploads would then be added.
At level 4 a flush is missed if it reserved its index before the checkpoint and took its id after the clocks were put right. No fix was tried for that.

**Cost.** A later restore's report may list more of the earlier deletes.

**Tests.** `TestAWriteAfterTheClocksWereSetBackIsTakenBack`, `TestAWriteAfterTheClocksWereSetBackHeedsADeleteBetweenTwoRestores`. `TestBelowLevel4AWriteAfterTheClocksWereSetBackIsTakenBack` and `TestAWriteThatIsUnderWayAsTheClocksAreSetBackIsTakenBack` are expected to fail.
