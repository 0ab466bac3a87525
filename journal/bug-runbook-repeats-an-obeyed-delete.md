# The runbook repeated deletes that had been obeyed

**Found** by a tester (a model): `step-5-of-a-second-restore-deletes-a-reload`.

**How it showed.** A second restore said to repeat every delete after the first one's index. Repeating one took a day that had been loaded again since.

**Cause.** The index is where the list of deletes stops being sure. Many later ones are known all the same, and the instruction did not except those.

**Fix.** The restore and the runbook ask only for those that `keelson history` does not show.

**What failed.** Giving a later index when the source is of the first restore's epoch drops that restore's gap, which `TestASecondRestoreKnowsWhatTheFirstDid` rightly demands.

**What is left.** The report gives one index, and not the gaps. No test covers the wording.
