# A job stayed parked after its work was done

**Found** by `TestABucketThatThrottlesEveryoneMovesNoLead`, which failed now and then with "waited in vain for maintenance to catch up".

**How it showed.** A minute after the throttling had ended, a delete's job was still `parked`. `status` would have called for a person for 20 minutes.

**Cause.** The job's seals failed five times, so it stayed open, and meanwhile a merge did its work. A failure with no work left is forgotten only when a rewrite or an expiry lands in its table, and only if its job is closed by then.
None landed after this one closed. The same holds for a job that fails once its files are gone.

**Fix.** Listings, and so `status` and the metrics, leave such a failure out, by the same rule. The leader already did. The state is unchanged, so the fix holds at every level.

**Cost.** A listing of jobs looks up the files of each failed rewrite.

**Test.** `TestAFailedRewriteIsNotListedOnceItIsClosedAndItsWorkIsDone`.
