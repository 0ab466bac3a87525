# The list of deletes read a stub on a paged reader after a restore

**Found** by a tester (a model), in the code. A test then showed it.

**How it showed.** A cluster is restored to a time before its first adoption, and a handed-over original had since left the catalog. `ListDeletes` on a paged reader then panicked, which ended the request.

**Cause.** The guard asked whether anything had been adopted, and the search whether any original was known. A restore inherits originals that it never adopted.

**Fix.** Both ask the same function. The reader sends the client to a writer.

**Test.** `TestAPagedReaderReadsNoStubForOriginalsThatARestoreInherited`.
