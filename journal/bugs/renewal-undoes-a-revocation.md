# A routine renewal undid a revocation, or the change of authority

Found by a tester (a model) of the operator's tools, by following the runbooks word for word: `renewal-brings-back-the-replaced-authority`,
`renewal-takes-back-a-revoked-name`.

**How it showed.** After "Replace the authority", `keelson issue node writer` signed with the old authority and wrote its certificate over `ca.crt`. A leaked admin
token worked again, and every present client got 401. After a leaked key had been reissued under a new name, the same command went back to the revoked name.
Status stayed green on the old links, and two restarts later there was no leader.

**Cause.** A renewal made the directory anew from the command's defaults, and kept only its hosts.

**Fix.** A renewal changes the key and the dates, and nothing else unless asked. It keeps the name and `ca.crt`, and refuses an authority that the directory does not
trust, or a name that it revokes. A node does not move to a certificate that its own list revokes, and raises `credentials` if it has one.
The runbook now ends by putting the new authority in the old one's place.

**Tests.** `TestARenewalBringsBackNoAuthorityAndDropsNone`, `TestNoRenewalGoesBackToARevokedName`, `TestARenewalKeepsTheNameOfTheCertificate`.
