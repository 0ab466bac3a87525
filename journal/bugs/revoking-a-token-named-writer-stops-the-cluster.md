# Revoking a token named writer stopped the cluster

**Found** by a tester, with the case `revoking-a-token-named-writer-stops-the-cluster`. Its revocation revoked every writer's certificate too.

**Cause.** Tokens and certificates share one list of names, and none was reserved.

**Fix.** No client is issued a credential under the name of a role, and only an administrator under `admin`.

**Cost.** A token that has such a name already goes on working, and must be renewed under another.

**Test.** `TestNoClientGetsTheNameOfTheClustersOwnCertificates`.
