# An oversized write got a reset, and not 413

**Found** at e50b777 by a tester (a model) of the clients: `oversized-write-is-reset-and-not-told`.

**How it showed.** A client that reads only once it has sent posted 48 MB, saw a broken connection, and retried for ever.

**Cause.** A refused body was drained up to the limit on bodies, so exactly those that get 413 were not drained whole.

**Fix.** It is drained to its end, within the minute that any body has. **Test:** `TestAnOversizedBodyIsReadToItsEnd`.
