# A preferred writer that paused took the lead back for ever

**Found** by a tester (a model), on real processes.

**How it showed.** Ten pauses of 2 s on a writer with a higher priority cost 20 elections in 120 s. No term lasted long enough for a job of 11 s.

**Cause.** Its wait doubled only with the failures that it had noticed itself. A term that is lost by silence is not among those, and a crash forgets them all.

**Fix.** The leader counts the favourite's lost terms in the log's record, back to one that it gave up when asked or held for 10 minutes. Each but the first doubles the wait.
To count only those of the last 10 minutes would have let the wait settle at under 3 minutes.

**Cost.** After seven such losses in a row, a favourite that has recovered waits 640 s. `keelson transfer` ends that at once.

**Test.** `TestAFavouriteThatKeepsLosingTheLeadWaitsEverLongerForIt`, for pauses and for crashes.
