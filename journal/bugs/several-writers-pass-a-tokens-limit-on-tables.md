# Several writers passed a token's limit on tables

**Found** by a tester, with the case `several-writers-pass-a-tokens-limit-on-tables`. A limit of 3 allowed 9 tables on three writers.

**Cause.** Each writer remembered only the tables that it was beginning itself.

**Fix.** A request that begins tables under a limit takes a lock for its scope, counts, and holds the lock until its outcome is known. The lock is one of the database's own values, so it needs no new kind of entry, and it ends by itself once the log can no longer save its write. It replaces each writer's list of begun tables, whose upkeep was quadratic. A count in the state would have needed the patterns in each change, and the whole catalog on a paged reader.

**Cost.** Two more entries, which wait for the archive, for each request that begins tables under a limit. Such requests of one scope are saved one at a time.

**Test.** `TestWritersThatAreAskedAtOnceShareALimitOnTables` and `TestATableInDoubtCountsUntilItCannotBeSaved`.
