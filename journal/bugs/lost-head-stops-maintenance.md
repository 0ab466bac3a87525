# A lost head stopped all maintenance

**Found** by a model that reviewed the promises.

**How it showed.** Once `_keelson/head` was deleted, all maintenance waited until an operator put it back or restored the cluster.

**Cause.** Only the head showed that a leader's log was the latest. That rule is older than the archive, which shows the same.

**Fix.** From level 5, a leader that finds no head saves a new entry and waits until the archive has it. It then creates the head. An entry that it had saved before would not do, since a deposed leader has those too.
It takes every old job to have passed the lost head, and so seals each.

A damaged head still stops maintenance, since it may be of a newer format. To delete it now ends that.

**Cost.** If the archive's end is deleted along with the head, nothing in the bucket stops writers that have been paused through a restore from doing maintenance.

**Tests.** `TestMaintenanceGoesOnAfterTheHeadIsLost`, and the manual's transcript with real writers. `TestAMissingOrUnknownHeadStopsMaintenanceAloud` shows that a log which the archive does not take still stops.
