# A reader seemed to grow without end

**Found** by its authors (models), in a run of two hours. A reader with a limit of 2 GiB was read at up to 3.5 GiB. **No leak was found.**

**The trace.** `bench endure` ran with 42,000 points and five queries a second, three tiers of rollups, expiry, erasures and faults. One reader of 2 GiB was read by its own process id, and its live heap was profiled after a collection. All figures are in MiB.

| Minute | Resident | Alive | Of that, the queries' cache | All else |
|---|---|---|---|---|
| 9 | 177 | 63 | 37 | 26 |
| 19 | 323 | 137 | 94 | 43 |
| 29 | 378 | 195 | 147 | 48 |
| 39 | 427 | 254 | 197 | 57 |
| 49 | 488 | 305 | 253 | 52 |
| 59 | 523 | 345 | 291 | 54 |

**Cause.** What grows is the cache, which the budget counts. It drops nothing until it has half of the room, which is 744 MiB here. That fits the 1.1 GiB of the long run's other readings.
The readings above the limit were probably of other processes, since the benchmark then looked up the ids of readers that had ended. It no longer does.

**Not shown.** This run had a ninth of the points, and did not fill the cache. The run of two hours was not repeated.

**Tests.** `TestCachesGiveWayToWorkButFoldsKeepTheirShare` holds a cache to its share.
