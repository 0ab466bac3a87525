# An ingest token made a table a copy

**Found** by a tester, with the case `ingest-token-makes-a-table-a-copy-and-stops-its-retention`. One commit with no file gave another sender's table the origin of a rollup's copy. Its writes were refused, and its retention stopped unseen.

**Cause.** What the ingest right may commit was checked file by file, and nothing looked at a change's origins.

**Fix.** Without the admin right, a change may name an origin only for a table to which it adds a file, and never that of a copy. The same rule keeps such a caller from filling every node with origins of tables that no listing shows.

**Cost.** A program that sends a trimmed change with the ingest right must leave out the origins of the tables that it has emptied.

**Test.** `TestIngestNamesTheOriginOnlyOfItsOwnFiles`.
