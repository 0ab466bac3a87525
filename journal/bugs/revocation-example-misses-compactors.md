# The manual's revocation left the token valid on compactors

**Found** by a tester (a model), who followed the page and then read points through a compactor.

**Cause.** The example named two of three roles, and its check asked only a writer. The replay of the page had no compactor.

**Fix.** The example names every role, and its check asks each member. The replay has a compactor.

**What is left.** A node that misses the file still takes the credential. See [the limits of credentials](../open-access.md).

**Cost.** None.

**Tests.** The replay of the manual.
