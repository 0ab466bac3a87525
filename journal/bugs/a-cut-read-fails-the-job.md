# A few cut reads kept a window from ever landing

**Found** at e50b777 by a tester (a model): `rollup-when-a-few-reads-are-cut`.

**How it showed.** With 2% of reads cut in mid-body, a rollup of 720 files failed at every attempt. One cut read failed a query.

**Cause.** The SDK's retries end with the headers.

**Fix.** The client takes a body that is cut, or silent for 5 s, up where it ended, for as long as that gets further. It refuses a part with another ETag.
This is below every caller, so checkpoints, backups and restores have it too.

A twin: once many reads have failed, the SDK's budget of retries is spent, and it fails the next at its first error ("failed to get rate limit token"). Nothing
above repeated that unless the error was a 503. It now counts as being throttled, so the read is repeated after a pause.

**Cost.** None.

**Tests.** `TestABodyThatIsCutIsTakenUpWhereItEnded`, `TestABodyThatFallsSilentIsTakenUp`, `TestABodyIsNeverMadeOfTwoVersions`, `TestAReadThatFindsTheRetriesSpentSaysToBackOff`.
