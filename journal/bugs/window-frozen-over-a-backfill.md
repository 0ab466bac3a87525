# Level 3 called a window whole that it had frozen over a backfill

**Found** by the model of points, at seed 9400079 of the histories of the third release.

**How it showed.** A rollup was cleared at level 2. Its source expired, had its retention lengthened, and took a backfill. After the raise to level 3 the rollup was set
again. It never counted the backfill, and `wholeUntil` passed its window.

**Cause.** That raise freezes a cleared rollup wherever its source has expired, and marks as short only the windows from the chain's first row on. An earlier window, or any
of an empty rollup, is then frozen and not short, whatever the source holds there. The same befalls the rest of a window that the expiry has cut.

**Fix.** The raise is frozen, so the read makes up for it. Below level 4 `wholeUntil` also stops where a rollup of the chain is frozen over an expiry from below level 3, and its source shows rows that came after that,
or shows the rest of a cut window that has no row. Level 4 was right already: it counts the points that are still there, and does not vouch for the window.

**What is left.** If the backfill expires at level 3, the state is that of a window which never had a point, and the window is called whole until the finish. So it is after a restore
at level 3, which forgets when the level rose.

**Wrong guess.** The first fix looked under every expiry. A merge of two backfills then stopped `wholeUntil` at the frozen windows between them, at seed 379.

| Considered | Why not |
|---|---|
| Have the leader hold that expiry back | An expiry reaches back over all earlier time, so the table's retention would stop altogether, also for a file that only spans such a window. |
| Call no frozen window whole before a rollup's first row | Every rollup of a table that expires has those, and level 3 has no `policy vouch`. |
| Have the leader reopen the window | A reopen at level 3 calls the window whole without the points that had expired. |

**Cost.** Below level 4, a read of a rollup lists its sources' files in the expired part of its range, where there are usually none. A file that only spans such a window stops
`wholeUntil` too, until it expires or the upgrade is finished.

**Tests.** `TestARollupThatWasClearedAtLevel2LacksNoPointWhereItIsWholeAtLevel3`, `TestTheFinishDoesNotVouchForAWindowThatLevel3FrozeOverABackfill`, and two histories in `TestKnownHistoriesAtLevel3`:
`raise-of-a-cleared-rollup-over-a-backfill`, which is the seed's, and `raise-of-an-empty-cleared-rollup-of-a-half-expired-window`.
`TestAtLevel3AWindowThatWasFrozenOverAPointIsNotWholeOnceThatExpires` shows what is left, and is expected to fail.
