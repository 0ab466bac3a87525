# The status page took a refusal for silence

**Found** at e50b777 by a tester (a model), in Chromium.

**How it showed.** With its token revoked it said that the node "has not answered".

**Cause.** The verdict had no words for a refusal. A browser also keeps a 401 with a challenge from the script, to ask for a password.

**Fix.** A script's request that had a token gets no challenge, and the verdict gives the node's reason.

**Cost.** None.

**Tests.** `TestThePageShowsALongNameWholeAndWhyItIsRefused`.
