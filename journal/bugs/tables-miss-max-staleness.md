# A paged reader's `ListTables` was staler than was demanded

**Found** by two testers (models), on real processes.

**How it showed.** On a bucket of 0.8 s a read, every answer had a staleness of over 0.8 s under a `maxStaleness` of 0.5 s. The label was true.

**Cause.** The limit was checked before the names were fetched, and the label was aged after it. `ListFiles` had been mended for that, and its twin was missed.

**Fix.** The check comes after the fetch. An answer that has aged is made once more from a newer view, and then refused as `stale`.

**Cost.** A refusal where the bucket is slower than the limit.

**Test.** `TestASlowFetchDoesNotMakeTheTablesStalerThanWasAsked`.
