# One bad line in `revoked` kept every node from starting

**Found** by testers (models): after a restart all writers exited. And a file in UTF-16, as PowerShell writes it, revoked nothing.

**Cause.** A bad line made the whole directory unusable. A running node fell back on its last good version, and so also missed renewals. A starting one had none.

**Fix.** The line is reported, and the rest is used. Names are ASCII, so UTF-16 is read by dropping its zeros and its mark, even if it was appended to UTF-8.

**Cost.** A node now starts though a mistyped line may have been meant to revoke something. A running node always served on like that.

**Tests.** `TestABadLineAmongTheRevokedStopsNoStartAndNoRenewal`, `TestANameThatPowerShellAppendsIsRevoked`.
