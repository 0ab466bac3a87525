# With all reads denied, `status` blamed only the ledger's writes

**Found** by a tester (a model).

**Cause.** The store's error was that of one kind of call, and did not say which. The ledger's reads and writes share one flag.

**Fix.** The error lists every kind of call that fails, and the problem says "read or write". Another writer's failing reads of data show only in its own `status`, as a reader's do.

**Looked at beside it.** `no_ledger` was once seen to outlast its cause by 6 s. After a denied and after a hung bucket it now ended with the first save, on real processes.
`no_news` is not in the metrics, since a scrape asks no writer. Such a node counts `stale`.

**Test.** `TestAFailureNamesEveryKindOfCallThatFails`.
