# A vouch made an expired middle tier pass for a whole source

**Found** by a tester (a model).

**How it showed.** `vouch-calls-an-expired-tier-whole`: after a restore, the finish and a true `policy vouch`, a new rollup of a tier whose old rows had expired counted
0, 0 and 8 of 16 points, and called all three windows whole.

**Cause.** A vouch spares the windows that a tier's own retention has taken, but a doubt erases that mark, so that `wholeUntil` stops there.

**Fix.** A vouch first marks as taken again the expired windows that have no row.

**Wrong guess.** Keeping the mark through a doubt would let `wholeUntil` pass a lost late point, after the retention was lengthened.

**Cost.** None.

**Tests.** The history `vouch-over-an-expired-middle-tier`. The model had no vouch. `TestHistoriesInWhichAnOperatorVouches` draws true ones, and found this by itself within 300 seeds.
