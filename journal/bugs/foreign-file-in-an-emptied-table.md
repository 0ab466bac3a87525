# The ingest right could put a foreign file in an empty table

**Found** by a developer (a model), and admitted in the manual. Points that follow such a file cannot be queried until an administrator removes it.

**Cause.** Only a table's files said whose it was. So a table of points was open to any format once its rows had all expired or been deleted.

**Fix.** A table that has an origin takes a first foreign file only from a change that names that origin.

**A new table.** One that has never had a row takes any format. That is how a program with the ingest right begins a table of its own, and nothing in a commit
tells it from a squatter. This stayed open for a release. The options were these.

- Refuse the file unless an administrator has declared the table. That stops every program that commits its own files with a token.
- Skip the file in queries. The answer would be partial in silence, and the table's rollups and deletes would still stall on the file.
- Refuse points wherever a table's first file is foreign. That also stops an administrator who registers old files and then sends points.
- Refuse points only where the ingest right began the table. This was chosen, for level 5. The writer notes the table in the log before the first commit.

The objection to the last had been that a squatter could stop a table's ingest. It always could, by writing one point with another bucket's name. What matters is that no
point is confirmed which cannot be queried. The note is an entry of its own, and no flag in the commit, since a retry must have the same bytes.

**Limit.** The check is the writer's and not the log's. Points and a foreign file that reach an empty table at the same moment can both be saved. Queries then fail and name the file.

**Tests.** `TestIngestAddsNothingThatCannotBeRead` and `TestAForeignFileInANewTableFailsNoQueryOfLaterPoints`.
