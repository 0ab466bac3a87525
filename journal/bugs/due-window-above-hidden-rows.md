# A due window above hidden rows answered for them

**Found by** a model that compared random statements on real processes with its own record of the points. Six of nine seeds had wrong answers, each for a moment after a delete or an undo.

**How it showed.** For three days after a retention is set, the rows past it are only hidden. The windows above them are not frozen, so a delete may cut one, and an undo may make one due.
Until that window was made again, InfluxQL on the raw table counted the deleted points, or lacked the restored ones, with no message. Under a paused rollup that lasted.
A cleared rollup likewise answered with a point that had been overwritten since, where the query is refused once the rows are really gone.

**Cause.** A query was told of hidden rows as of expired ones, and so took the windows above for frozen, and for the only record of their points. But a window that freezes while it is due is marked as surplus, and these were not.
The model of points does not ask InfluxQL. The random histories of InfluxQL make each retention final at once, and let the rollups settle before they ask.

**Options.**

| Option | Verdict |
|---|---|
| Refuse while the window is due | Chosen. Another tester found the same bug at the same time, and had landed this. It is the smallest, but a panel over that time fails until the window is made. |
| Show the rows to all clients meanwhile | Listings and watches would see expired rows come and go. |
| Let only the queries that read rollups see them | It gives the exact answer, and passed 13 random histories, five of which had failed. It needs a second kind of listing, and is kept as [a patch](../read-hidden-rows.patch). |

A cleared rollup never catches up, so its missed windows are told as surplus instead.

**Tests.** `TestAWindowOverHiddenRowsCountsNoDeletedPoint`, `TestAWindowOverHiddenRowsLacksNoPointThatAnUndoBroughtBack` and `TestAClearedRollupThatMissedAChangeOfHiddenRowsIsNotRead`.
