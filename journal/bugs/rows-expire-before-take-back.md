# Rows that passed the retention before take-back never reached the rollups

**Found** by testers (models): `confirm-clock-before-take-back-leaves-a-hole` and `step-5-retention-drops-a-backfill`.

**How it showed.** An hour passed the retention while the cluster was down, and the clock was confirmed before `take-back`. The rollup counted 10 of 200 points. In the manual's own order, a backfill that a
repeated retention was past counted 1 of 12. The objects were named as left.

**Cause.** Taking back cut each object at the cutoff, though a rollup outlives its raw rows. And retention did not know that points were still to come, so it froze their windows.

**Fix.** Taking back adds such rows wherever a standing rollup's window is open, and the log admits them. Retention waits, in a table that is rolled up, over all time that is still unchecked.
That ends with `take-back`, a vouch or the release of the sweep.

**What failed.** Adding the rows alone left the first case at 10 of 200: the restored rows had expired, and frozen the window, before `take-back` began.
At first every table waited, which failed `TestManyRestores` and an earlier tester's case. Now one waits only if a left object may be its own, or once `take-back` has added to it.

**Weighed.** Waiting only in the time that the restore went back over, or only while `take-back` runs, loses late points whose windows expire first. Waiting only where the objects have rows needs each one read, by an executor that a restore does not have.

**Cost.** Level 4. After a restore that leaves objects, rolled-up tables keep their old rows past the retention until an operator acts. `status` says so.

**Test.** `TestRowsThatHavePassedTheRetentionSinceAreTakenBackForTheirRollup`, `TestRollupsCountWhatExpiresBeforeItIsTakenBack`, `TestTheRetentionOfANewTableWaitsFromTheFirstObjectThatIsTakenBackToTheLast`, `TestARestoredTablesRetentionWaitsOnlyForObjectsThatMayBeItsOwn`.
The model of points had demanded that those windows expire with the sweep still held, which is the step that loses the points. It now demands all other work first, then releases the sweep, and demands that expiry too.
