# Priority was ignored on a slow bucket, and for ten minutes after a slow moment

**Found** at e50b777 by a tester (a model) of the core: `priority-is-ignored-on-a-slow-bucket` and `priority-is-ignored-for-ten-minutes-after-a-slow-moment`.

**How it showed.** A writer of priority 0 led on beside a healthy one of priority 5, with status green.

**Cause.** A favourite had to be spotless: no strain above a quarter, whatever the leader's own, and no mild failure in its memory, which only leading or ten minutes clear. Only the first in rank was considered.

**Fix.** The highest priority takes over if it is healthy, or fares no worse than the leader. Each mild failure that it remembers doubles the 10 s that a term must last first.

**Cost.** A favourite that leading makes sick is tried again after 20 s, 40 s and so on, up to about ten minutes.

**Tests.** `TestPriorityHoldsUnderAHardshipThatAllShare`, `TestAFavouriteLeadsAgainSoonAfterAMildFailure`.
