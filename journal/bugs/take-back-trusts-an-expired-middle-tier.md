# Taking back dropped an upper rollup's only copy, unnamed

**Found** by a tester (a model): `take-back-trusts-an-expired-middle-tier`. [A fix](take-back-leaves-a-rollups-windows.md) that leaves upper windows to be made again had caused it.

**How it showed.** The middle tier's oldest hour expired between the restore and `take-back`. The upper rollup counted 3 of 6 points, and nothing was named.

**Cause.** Whether the tier below was all back was judged by the report and the marks, and never by the present state.

**Fix.** What has expired below since the source, or has been dropped as lost since the restore, counts as not back. The upper windows there are taken back themselves.
The tester's script no longer gets as far, since a restore now starts with the longer retention.

**Cost.** After `drop-file` on a middle tier, all upper windows from that file on are taken back, and so freeze.

**Test.** `TestARollupOfARollupIsTakenBackIfItsSourceHasLostRowsSinceTheRestore`.
