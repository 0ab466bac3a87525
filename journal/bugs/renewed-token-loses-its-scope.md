# A renewed token lost its scope

**Found** by a tester, with the case `renewed-token-loses-its-scope`. The manual's command for a renewal gave a scoped owner every table and series.

**Cause.** Neither the page nor the warning spoke of a scope, and no command shows a token's.

**Fix.** The warning has the whole command, made from the token that the node was shown. The pages say to keep the scope.

**Cost.** None.

**Test.** `TestTheAdvisedRenewalKeepsATokensRightsAndScope`.
