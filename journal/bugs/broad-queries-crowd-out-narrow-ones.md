# Broad queries crowded out narrow ones

**Found** by a model that measured readers at their limit, as `broad-queries-crowd-out-narrow-ones`: none of 570 small rules was answered in time.

**Cause.** All queries had one line, one verdict of overload and one pool of memory. The dear ones stay longest, so they came to hold all places, and ran late together.

**Fix.** [Lanes by cost](../query-lanes.md).

**Cost.** While cheap queries fill a reader's cores, scans get a ninth of those, where they got a third. A burst of long reports runs a few at a time.

**Test.** `TestBroadQueriesLeaveRoomForNarrowOnes`, `TestReportsThatAreLetInEndAndHoldUpNoRule`, `TestOnABusyNodeALargeQueryEndsAndHoldsUpNoSmallOne`.
