# A window that was not whole replaced finer rows

**Found** by a model that tested queries. A day's maximum was 10 and its evening's 500, under a cleared rollup. With a daily rollup that was added late, a day counted 6 and its afternoon 12. After a restore, five minutes counted a whole hour.

**Cause.** Where no rollup was whole, the planner guessed that the widest had the most, and put it in place of the legs that it had planned.

**Fix.** A table that is not whole is read only where no other may have points of its own. Otherwise their totals are compared, and the query is refused if they differ. From level 6 a frozen window that has missed a write is surplus, so that a corrected point does not get its old value back when the correction expires. See [the design](../stand-ins.md).

**Cost.** Such windows are read twice. While a finer rollup's retention passes through a wider window that is not whole, a range that includes the expired part is refused, though the old guess was right there.

**Test.** `TestAClearedRollupHidesNoNewerPoint` and `TestAPartialWindowStandsInOnlyForTablesThatAgreeWithIt`.
