# The runbook had the operator vouch for rows that had been named

**Found** by a tester (a model), in the manual.

**How it showed.** Step 6 said to vouch if `take-back` had left no raw rows. It may have added them under a frozen window, or left a rollup's own windows. A vouch then called those whole.

**Cause.** The step was written when rows could only be left.

**Fix.** It says to leave out the time of all that the restore or `take-back` has named. A vouch stays the operator's word, which nothing checks.

**Test.** None: only the manual changed.
