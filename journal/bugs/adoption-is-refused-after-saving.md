# An adoption ended in a refusal after it had saved files

Found by a tester (a model) of adoption. Release 13e2537 has it too.

**How it showed.** The bucket failed during the first page. `keelson adopt` printed what it prints when nothing was saved, though 80 to 96 of 200 files were handed over.

**Cause.** A run is many changes, and the refusal of one was passed on as that of the whole. The client did the same with a later writer's refusal.

**Fix.** Once a change may have been applied, the run and the client both end in an error that is no refusal (`retry.InPart`). The client still goes on at another writer.

**Tests.** `TestAnAdoptionThatHasSavedABatchEndsInNoRefusal`. `TestNoObjectIsReportedUntilItsAdoptionIsArchived` had demanded the false refusal, and now demands a refusal only of the run that saved nothing.
