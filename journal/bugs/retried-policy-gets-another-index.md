# A retried policy got another index

**Found** at e50b777 by a tester (a model): `retried-policy-gets-another-index`.

**How it showed.** A policy was set as it already was, which answers with its earlier index. It was then changed, and the retry got an index at which nothing was set.

**Cause.** The answer was worked out from the policy that stood when the retry came.

**Fix.** It is the index at which the policy had last been set when the order was applied, from the history of orders. That needs no new state, so it holds at every level.

**Cost.** If the policy has changed since and the history has forgotten that order, 10,000 orders back, the answer is "outcome no longer known".

**Test.** `TestARetriedPolicyGetsItsFirstAnswerAfterAChange`.
