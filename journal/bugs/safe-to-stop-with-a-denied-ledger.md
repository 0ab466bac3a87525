# A denied ledger showed only once it was needed

**Found** at e50b777 by a tester (a model): `safe-to-stop-with-a-denied-ledger`.

**How it showed.** `safe-to-stop` said yes for one of three. Nothing was saved afterwards, and `status` asked for a majority, which was up.

**Cause.** The witness's health stood for the ledger's, and a strong quorum never writes the ledger.

**Fix.** Every 4 s each writer sends a write beside the ledger whose condition cannot hold: a store checks rights before conditions. After three failures in a row, or 3 s of
the real ledger's, no bare majority counts on that writer, and `status` says `bucket_fails` or `no_ledger`. The key is not the ledger's own, since some stores take one write a second to a key.

**A wrong guess.** At first three failures of the real ledger counted too. A store that takes one write a second to a key turns that many away
while a cluster forms, and the false alarm stood for 30 s.

**Cost.** One PUT in 4 s for each writer, and two a second while they fail. A new denial takes up to 5 s to show.

**Tests.** `TestAFewWritesOfTheLedgerThatAreTurnedAwayAreNoFault`, `TestTheLedgerIsTriedWithoutBeingWritten`, `TestCallsThatWorkHideNoOutageOfAnotherKindOfObject`, `TestStatusVouchesOnlyForWritersThatWouldGoOnSaving`.
