# A reader that loaded a replaced catalog held both

**Found** by a tester (a model), as `reader-that-reloads-holds-two-catalogs`. A reader of 512 MiB peaked at 602.

**Cause.** It took the new catalog to share all of the old one, and never looked.

**Fix.** Where that matters, it reads the checkpoint's index, counts the parts that it lacks, and pages the checkpoint if those do not fit. A writer's snapshot begins with its list of parts, so the reader breaks off there, and asks again for one without files.

**Cost.** One more read of the index, or one more connection. Such a reader is paged until its fill ends.

**Test.** `TestAReaderLoadsBesideItsCatalogOnlyWhatFits`.
