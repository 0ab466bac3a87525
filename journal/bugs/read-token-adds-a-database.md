# A token that may only read added a database

**Found** by a tester (a model): any text of its `CREATE DATABASE` was in the administrator's `SHOW DATABASES`.

**Cause.** The statement needs no right, so that agents can send it, and the node remembered each name.

**Fix.** It remembers the name only for a caller with the ingest right.

**Cost.** None.

**Test.** `TestOnlyASenderAddsToTheListedDatabases`.
