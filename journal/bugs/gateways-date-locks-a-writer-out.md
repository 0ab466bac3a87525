# A gateway's Date locked a writer out

**Found** by a tester (a model), on real processes.

**How it showed.** Behind a gateway whose clock was an hour wrong, a new writer never became ready, though its own clock and the store's were right.

**Cause.** A node corrects the time of its signatures by the `Date` of any 400 or 403, and its check of the store asks for one of each. Every later request was refused, with the same wrong `Date`.

**Fix.** The check's intended refusals teach nothing. And when a request is refused that was signed by that very `Date`, the node goes back to the last correction that the store accepted.
To go back to its own clock would make a node whose clock is really wrong fail once after each denial.

**Cost.** Behind such a gateway, each true denial still costs one refused request, which is sent again.

**Test.** `TestADenialWithAGatewaysWrongDateLocksNobodyOut`.
