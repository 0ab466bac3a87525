# A peer's link outlived its certificate

**Found** by a developer (a model), and admitted in the journal. Whoever held a leaked node key kept an open link after the certificate had expired.

**Cause.** Expiry was left out of the check on open links, to spare a renewal the reconnection.

**Fix.** A link is closed within a second of its certificate's expiry. A peer that has renewed it dials again.

**Cost.** A leader whose connections are older than a whole certificate may lose its term when that expires, as if it had been restarted.

**Test.** `TestALinkIsDisownedOnceItsCertificateExpires`.
