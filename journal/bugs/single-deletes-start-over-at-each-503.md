# Single deletes started over at each failure

**Found** by a tester (a model): `single-deletes-start-over-at-each-503`.

**How it showed.** A store with no batch delete failed one delete in 40, and the job was parked.

**Cause.** The first failure ended the series, and the next attempt began at the first key.

**Fix.** A key that fails is tried again after the rest. Three failures in a row end the series, and the error names the keys that are left.

**Cost.** A lone 503 no longer slows the series, which has only one request under way.

**Test.** `TestSingleDeletesKeepTheirProgressPastAFailure`.
