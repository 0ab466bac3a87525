# Which format gets an empty table

The ingest right may begin a table with a file that the database cannot read, and a write of points may begin it too. Each was checked on a writer before it was proposed, so both could be saved,
and the table's queries then failed. Only the log can decide such a race, and the log cannot tell a file's format. The options that lost were argued and not built.

| Option | Verdict |
|---|---|
| The change states its format | Our first plan. But a retry must have the same bytes as the first copy, and what a node would state depends on its executor, the level and the caller's right. |
| The writer's note reserves the table | A change that is then refused, or whose writer dies, would keep points out until the table is dropped. |
| **The note announces the change's id, and whichever lands first wins** | Chosen. An announcement that is never used keeps nobody out. |

Points lose if they are as of an index before the foreign file, or would be the first to describe the table's columns. The second test is needed because a write passes the door before it reserves its index.
An announced file loses if the table has files and a schema by then. So it is still saved beside the first rows of an embedding database that describes no columns.
