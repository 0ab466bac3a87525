# Readings that were sent again after a delete were missing from a whole rollup

**Found** by a tester (a model) that checked a record of clients' requests, on real processes. An earlier one had suspected it from the code.

**How it showed.** A site was deleted from a striped table, and its readings were sent again out of order. The table had 8,100 points, and its whole rollup counted 8,086. No fault was needed.

**Cause.** A small fold is not kept by stripe, so a large delete drops all its sums. If the job for one stripe then had it count again, only that stripe was taken off its list of counted row groups. The old groups stayed, with their old lists of deletes. A late point then found its own deleted copy there, and was dropped as a retry.

**Fix.** A tally that is not striped forgets all its groups when it counts again.

**Cost.** None.

**Test.** `TestReadingsThatAreDeletedAndSentAgainOutOfOrderAreNoRetries`, which gives the same 8,086 without the fix. Its first form had one site and five points to a series, and did not show the bug.
