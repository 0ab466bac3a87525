# A scoped gateway took a shared table from the others

**Found** by a tester, with the case `scoped-gateway-takes-a-shared-table-from-the-others`. One farm's line named a bucket, and from then on the other farm's writes and dashboard were refused.

**Cause.** Any write could give a table its first origin, or narrow it.

**Fix.** A sender whose scope has tags never narrows an origin, and sets none once the table has had rows. The first fix went by the table's files, and a tester bound a table whose raw points had expired. It now goes by the schema too, which outlives them. Its lines are saved under the origin that the table has. To refuse them was the other option, but Telegraf always names a bucket, and would drop them.

**Cost.** On a shared table with no bucket, such a sender's own buckets are not kept apart.

**Test.** `TestOneFarmCannotBindASharedTableToItsBucket`.
