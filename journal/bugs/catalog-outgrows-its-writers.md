# A catalog grew until its writers were killed

**Found** by its authors (models), and admitted in the manual. Every writer has the same catalog, so all pass their limits together, and only `memory_short` warned.

**Fix.** A writer whose catalog has left it less than the least room for five seconds refuses the changes that would make it grow. Removals, retries, orders and maintenance go on. The five seconds keep a passing peak from refusing anything.

**Still open.** A commit that is sent to a reader or a compactor reaches the leader already encoded, and is not checked. Nor is an adoption. A compactor with less memory than the writers can still be killed.

**Cost.** Such a writer takes no points until files expire or it gets more memory.

**Tests.** `TestAWriterWhoseCatalogFillsItsMemoryTakesNoMoreFiles`. `TestAFullWriterTakesNoMoreFilesThroughAReader` is expected to fail.
