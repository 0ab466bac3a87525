# A restore to a time lost the writes behind a fast client

**Found** by a tester (a model): `restore-to-a-time-loses-writes-behind-a-fast-client`.

**How it showed.** Up to a tick of writes from before that time were given up.

**Cause.** The first id that was later ended the search, and ids are from their senders' clocks.

**Fix.** Every request up to the last one that is in time is kept, and an id that is later than the next tick does not count.

**Cost.** A later request is kept if one with an older id follows it within the tick.

**Test.** `TestARequestFromAFastClockHidesNoLaterOneThatWasInTime`.
