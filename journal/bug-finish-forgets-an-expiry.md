# The finish did not know of an expiry whose run was forgotten

**Found** by a reader of the raise (a model).

**How it showed.** At level 3 all rows of a table expire, and its retention is cleared, so the table is forgotten. After 100,000 more runs comes the finish. A backfill
and a new rollup then gave a whole window that lacked the expired points.

**Cause.** The raise learned of such a table only from the remembered runs, which a busy cluster turns over within days.

**Fix.** Where the runs do not reach, the order that cleared the retention bounds what it can have taken. A table that still has a file or an expiry from before that
order was never forgotten, and is left alone. What is recalled is now kept as an expiry, which `policy vouch` does not cover.

**Still open.** Once that order is forgotten too, after 10,000 more, nothing tells the table from a new one.

**Possible, and not built.** A finish that finds both runs and orders forgotten could doubt, in every table that it does not know, the time before the oldest order that it remembers. Each backfill of a new table would then need `policy vouch`.

**Cost.** Level 4. A table that was empty at the clear, and never expired a row, is doubted all the same.

**Tests.** `TestTheFinishKnowsOfAnExpiryWhoseRunIsForgotten`. `TestTheFinishKnowsOfATableThatLeftNoTrace` is expected to fail.
