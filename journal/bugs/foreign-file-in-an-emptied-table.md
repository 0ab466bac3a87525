# The ingest right could put a foreign file in an empty table

**Found** by a developer (a model), and admitted in the manual. Points that follow such a file cannot be queried until an administrator removes it.

**Cause.** Only a table's files said whose it was. So a table of points was open to any format once its rows had all expired or been deleted.

**Fix.** A table that has an origin takes a first foreign file only from a change that names that origin.

**What is left, and why.** A table that has never had a row takes any format. That is how a program with the ingest right begins a table of its own, and nothing
in a commit tells it from a squatter. Refusing would stop those programs, and again whenever retention emptied their tables. Skipping the file in queries would give part of an answer, and refusing the points that follow it would let the squatter stop ingest too. The failure
is loud, loses nothing, and ends when the file is removed.

**Tests.** `TestIngestAddsNothingThatCannotBeRead`. `TestAForeignFileInANewTableFailsNoQueryOfLaterPoints` shows what is left, and is expected to fail.
