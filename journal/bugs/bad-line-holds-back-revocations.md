# One bad line held back every new revocation

**Found** by a developer (a model), and admitted in the journal. With one malformed line in `revoked`, or a half-written key beside it, a name that was added stayed valid.

**Cause.** A credential directory was taken whole or not at all.

**Fix.** While a directory cannot be used, the names on its good lines are revoked beside the old ones, and `status` still names the fault. The words of a bad line are not
taken for names: "former writer bob" would cut the cluster off from itself.

**Test.** `TestANameIsRevokedThoughAnotherLineOrFileIsBad`.
