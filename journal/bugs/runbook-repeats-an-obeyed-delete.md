# The runbook repeated deletes that had been obeyed

**Found** by a tester (a model): `step-5-of-a-second-restore-deletes-a-reload`.

**How it showed.** A second restore said to repeat every delete after the first one's index. Repeating one took a day that had been loaded again since.

**Cause.** One index stood for every gap in the list of deletes, so an earlier restore's gap had no end. The instruction did not except the deletes that receipts had supplied either.

**Fix.** The report gives each gap with both ends. The restore and the runbook ask only for those that `keelson history` does not show.

**What failed.** Giving a later index when the source is of the first restore's epoch drops that restore's gap, which `TestASecondRestoreKnowsWhatTheFirstDid` rightly demands.

**Cost.** None.

**Test.** `TestASecondRestoreAsksForNoDeleteThatItsSourceHasObeyed`.
