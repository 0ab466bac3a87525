# A reader that had dropped its base served no table without a writer

**Found** by a tester (a model), as `paged-reader-serves-nothing-though-the-bucket-is-up`. A bulk load into one table outgrew a reader's layers, and the writers then went down.

**Cause.** Dropping a layer gave up the base for all tables at once.

**Fix.** The replica remembers when each table was last edited. One that has not been since the newest checkpoint is read from that. Keeping the old base for the untouched tables would have missed a reader that held its catalog whole until the load.

**Still open.** A table that has changed since then, and the list of tables, need a writer. The checkpoint would show them as of an index older than the reader has already reported, and under deletes that have finished since.

**Cost.** One look-up in a map for each edit.

**Test.** `TestAReaderWithNoBaseAndNoWriterServesTheTablesThatHaveNotChanged`.
