# An old copy of a sole writer kept out the one with the saved changes

**Found** by a tester (a model): `stale-copy-stops-a-sole-writer`. The third release does not have it.

**How it showed.** An old copy of a sole writer's directory was started while the original was paused, or had no bucket, for 6 s. The copy took the lease and could never lead.
The original stopped at each start, so nothing was saved until a person ended the copy.

**Cause.** Any process took [a vacant lease](sole-writer-runs-twice.md), and renewed it for ever.

**Fix.** A sole writer whose log is known to lack a saved entry only watches the witness. It reads the records without the lease, so it still says what it lacks, and can follow peers if the cluster has grown.
It stops once the witness changes. If it learns of the lack after it took the lease, it lets that lapse.

**Cost.** None.

**Test.** `TestAnOldCopyOfASoleWriterDoesNotKeepItOut`.
