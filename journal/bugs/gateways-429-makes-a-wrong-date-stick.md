# A gateway's own 429 made its wrong date stick

**Found** by a tester (a model): `gateways-429-makes-a-wrong-date-stick`.

**How it showed.** Behind a gateway whose `Date` was an hour ahead, one 403 and then a second of 429s left a writer saving 0 of 22 writes.

**Cause.** Every answer under 500 that was no refusal of the signature counted as proof that the store had accepted the corrected time. A gateway gives a 429 without asking the store.

**Fix.** Only a success, a 304 or a 412 is that proof.

**Test.** `TestAGatewaysOwnRefusalVouchesForNoDate`.
