# The old cluster went on confirming writes after a promotion

**Found** by reading the promotion's own warning against the promise that no confirmed write is lost.

**How it showed.** After `promote --lose-the-rest`, a cluster that had only been cut off confirmed writes that the new one never got, even once it could be reached again.

**Cause.** The promotion had ended by then, and so had the mirror. Nothing else has a right to both buckets.

**Fix.** The mirror stays until it has left word in the old bucket, under the prefix that it may write already. Each old writer looks there once a second while a standby is listed, and then refuses changes and orders. `keelson standby remove` ends that, as the runbook for the old side always advised.

| What lost | Why |
|---|---|
| To let the mirror put the stopper | Its keys could then end a cluster for good. |
| To let the old writers look at the standby | The first region's keys must not reach it. |
| To keep the promotion running | It is a command on an operator's terminal, and the wait may be days. |

**A gap in the fix.** A tester (a model) saw the old writers confirm writes for a second after each restart, since the first look came only then, and `status` stayed clean. A writer that starts with a standby now looks at once, and `status` names the promotion (`TestAClusterWhoseStandbyHasBeenPromotedTakesNoWriteAsItRestarts`).

It also saw the mirror give up at one failed read of the standby, or once the new cluster had been restored. The mirror now keeps what it has found, and looks back through the restores.

**Cost.** One request a second from each writer beside a standby. After such a promotion the mirror no longer ends by itself while the old bucket is away. A mirror's keys can stop writes until an operator removes the standby.

**Limit.** While the two sides are cut off, nothing can tell the old one.

**Left.** The look at a restart races with the first write, and loses if that one read is slow or fails. To wait for it would stop plain commits in an outage of the bucket. The leader should put the word into the log, which was not built. `TestARestartedWriterThatCannotReadOfItsSuccessorConfirmsNothing` is expected to fail.

**Test.** `TestAnOldClusterStopsOnceItCanBeReachedAfterAPromotionWithALoss`, `TestAClusterWhoseStandbyHasBeenPromotedTakesNoWriteUntilThatIsRemoved`.
