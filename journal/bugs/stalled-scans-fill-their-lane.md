# Reports that waited for one table's objects shut out those of every table

**Found** by a tester (a model), as `stalled-table-starves-scans-of-another`. [The lanes](../query-lanes.md) had caused it.

**Cause.** A scan kept its place while it waited for the bucket, and the dearest lanes have only one or two places for each core.

**Fix.** A scan that has taken no turn for 0.4 s, while no other waits for a core, gives up its place and goes on without one.
That alone left the sound report waiting 22 s for the memory that the stalled ones held. Scans had been given 30 s to wait for memory, and less of it. They now have the 5 s and the share that they had before the lanes, and the cheap queries have a quarter more beside it.

**Cost.** A timer for each scan. When a stall ends, all scans that it has caught run together. Stalled scans that hold all memory for reads can still have another refused, as in the last release.

**Test.** `TestReportsThatWaitForOneTablesObjectsHoldUpNoOther`.
