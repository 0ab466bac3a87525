# The finish did not know of an expiry whose run was forgotten

**Found** by a reader of the raise (a model).

**How it showed.** At level 3 all rows of a table expire, and its retention is cleared, so the table is forgotten. After 100,000 more runs comes the finish. A backfill
and a new rollup then gave a whole window that lacked the expired points.

**Cause.** The raise learned of such a table only from the remembered runs, which a busy cluster turns over within days.

**Fix.** Where the runs do not reach, the order that cleared the retention bounds what it can have taken. A table that still has a file or an expiry from before that
order was never forgotten, and is left alone. What is recalled is now kept as an expiry, which `policy vouch` does not cover.

Once that order is forgotten too, after 10,000 more, nothing tells the table from a new one. The raise then records the time of the oldest order that it knows,
and every table is doubted up to it, also one that gets its first rollup later.

**A twin.** The model found that a restore at level 3 can take a table's last file, so that the raise does not know the table either. In a restored cluster that time is the finish's.

**Wrong guess.** That the second case had no fix, since the two states are the same. They may share the cautious answer.

**Cost.** Level 4. A table that was empty at the clear, and never expired a row, is doubted all the same. In a cluster that had forgotten runs and orders, or had been restored,
the rollups of new tables too need `policy vouch` for the time before, or queries with a lower bound.

**Tests.** `TestTheFinishKnowsOfAnExpiryWhoseRunIsForgotten`, `TestTheFinishKnowsOfATableThatLeftNoTrace` and the history `raise-after-a-restore-lost-a-whole-table`.
