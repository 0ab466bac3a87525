# The runbook that replaces the authority installed a revoked name

**Found** by a tester (a model), who followed two runbooks in a row. The third release fails too.

**How it showed.** The writers' key had once leaked, so they had a new name, and `writer` was revoked. After the authority was replaced, no client could reach a writer, and the old authority's tokens still worked.

**Cause.** `keelson init` names its certificates for their roles. A node turns down a version of its directory whose certificate is revoked, and with it the new `ca.crt`. `status` said so on the writers, but the runbook did not say to look.

**Fix.** The runbook renames such a certificate first, and has the operator read `status` after each step.

**Not done.** To tie a revoked name to one authority would change the meaning of files that users have written. To take the new `ca.crt` beside the old certificate would cut the node off from its peers.

**Cost.** None.

**Test.** `TestRunbookReplaceTheAuthority` now begins with a revoked name, and takes the command from the manual.
