# One gateway's wrong clock failed writes and queries

**Found** by a tester (a model): `wrong-date-of-one-gateway-fails-writes-and-queries`.

**How it showed.** With one `Date` in twenty an hour ahead, 3 to 5% of writes and queries failed with `RequestTimeTooSkewed`.

**Cause.** The SDK signs for the `Date` of the last reply. The 403 that followed passed for a denial, which is never repeated.

**Fix.** The SDK's correction is off, and the node learns the store's time only from a refusal. That refusal is repeated like any passing failure. A repeat alone would have left the ledger's calls failing, since they get one try.

**Cost.** A node whose clock drifts past the store's limit has one request refused, where it used to follow the drift.

**Test.** `TestAGatewaysWrongDateFailsNoRequest` and `TestANodeWithAWrongClockFailsNoCall`.
