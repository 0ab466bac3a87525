# A joining writer could crash as it saved a state that it lacked

**Found** by the tests of package `node`, once, on a crowded machine.

**How it showed.** A writer that had just fetched its first snapshot ended with a nil pointer in `storage.save`.

**Cause.** The fix that bounds the log in memory made a snapshot due once the log's first index had passed the last one. That index moves a moment before the fetched state is published.

**Fix.** No snapshot is due until the writer has applied more than it has saved.

**Cost.** None.

**Test.** `TestNoSnapshotIsDueBeforeAJoiningWriterHasItsState` holds the rule. No test forces the race itself.
