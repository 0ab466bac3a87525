# A delete waited for a rollup that was gone

**Found** by a tester (a model).

**How it showed.** `delete-outlives-the-rollup-it-waits-for`: it stayed pending with no file in any table.

**Cause.** Giving an empty target another window forgets what it owed, and nothing then looked at the delete again.

**Fix.** That order finishes the deletes that waited for it. So does the raise.

**Cost.** Level 4.

**Test.** `TestADeleteDoesNotOutliveTheRollupThatItWaitsFor`.
