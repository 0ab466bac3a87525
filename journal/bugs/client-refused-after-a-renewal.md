# The client was refused after its certificate had been renewed in time

**Found** by a model's review of the server, and by a tester (a model): `client-is-refused-after-a-timely-renewal`.

**How it showed.** When the old certificate expired, a few calls of a busy client failed as `unauthenticated`, and a watch ended for good.

**Cause.** A connection shows the certificate that opened it. The node refuses that and closes the connection, and the client took the refusal for final.

**Fix.** One such refusal for each node does not count, so the call goes on over a new connection.

**Cost.** A credential that is really bad is shown once more for each node.

**Test.** `TestARefusedCredentialIsShownOnceMore`.
