# The runbook for a new authority dropped the nodes' host names

Found by a tester (a model) of the operator's tools: `new-authority-forgets-the-hosts`.

**How it showed.** After "Replace the authority" the certificates named only loopback. Every client that checks a host name failed, while `status` passed, since it checks roles.

**Cause.** The runbook's `keelson init next` had no `--host`. Its test ran on 127.0.0.1, which every certificate names.

**Fix.** The runbook gives the hosts. Having a node refuse a certificate that drops a name was rejected: dropping one is a documented use of `--host`.

**Test.** `TestRunbookReplaceTheAuthority` now takes the command's flags from the manual, and checks a host name after the last step.
