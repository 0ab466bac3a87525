# The ingest right could state false stripes and gaps

**Found** by a tester (a model), by reading. A test then showed a file listed with the stripes that its sender had made up.

**Cause.** A writer compares a file of an embedding database with its object's description, which has no stripes and no gaps. Deletes by tag and rollups rely on both.

**Fix.** From level 6 on, the writer leaves them out of such a file. Refusing it would have broken the programs that state them truly. The log compares the bytes of a retry, so one that crosses the raise of the level is looked up in its other form too.

**What is left.** Below level 6 they are kept, since a writer of an earlier build would refuse the retry of a change that was saved.

**Cost.** Deletes and rollups read such files where they could have skipped them.

**Tests.** `TestTheIngestRightCannotHideAFileBehindFalseStripes`.
