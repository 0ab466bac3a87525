# Junk tables used up the room for orders

**Found** by a model that tested inputs from public reports. A client that put an id into its measurement's name made 420,000 tables, each with an origin. A new rollup
and a delete were then refused, with a message about policies that none of those tables had.

**Cause.** Origins ignored the limit of 400,000 tables, and still counted toward it.

**Options.** Not counting the tables that have only an origin would leave their memory unbounded, and needs a count that every edit of a table keeps right.
So from level 5 there are two limits on the one count. Ingest and compaction add a table up to 500,000, and orders up to a million. The engine turns away only the lines
of the new table, and `status` warns from 450,000 on.

**Limit.** A cluster that had a million such tables before the finish still has no room until some are dropped.

**Test.** `TestJunkTablesLeaveRoomForOrders`.
