# A writer that was stopping counted as one of the rest

**Found** at e50b777 by a tester (a model): `safe-to-stop-beside-a-draining-writer`.

**How it showed.** One of three had got SIGTERM, and was finishing a slow request. A second was called safe to stop, and could be removed. The majority then went.

**Cause.** Its pulse said that it was leaving, and only the choice of a leader read that.

**Fix.** Such a writer counts as gone for `safe-to-stop`, the tolerance, `member remove`, `member replace` and `upgrade finish`, and gets no vote if it is joining.

**Cost.** None.

**Tests.** `TestARemovalDoesNotCountOnAWriterThatIsStopping`, `TestAnUpgradeIsNotFinishedBesideAVoterThatIsStopping`, `TestStatusVouchesOnlyForWritersThatWouldGoOnSaving`.
