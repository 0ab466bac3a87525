# A cap on versions stopped maintenance for good

**Found** by a tester (a model): `store-that-caps-versions`.

**How it showed.** The witnesses, the head and the ledger reached the store's cap on the versions of a key. No rollup landed after that, and a bare majority saved nothing.

**Cause.** They are fixed keys that are rewritten all the time, and nothing removed their old versions sooner than a day.

**Fix.** A writer whose rewrite of such a key gets 400 or 500, from a store that has given version ids, deletes a page of that key's old versions. It keeps the newest 8, so a lost head can still be put back. A tester (a model) showed that a cap of 9 then freed nothing, so at most half stay. Moving to new keys was [weighed before](../store-limits.md), and would change the fence.

The first case still fails as it is written: its store counts the writes to a key, and has no versions to list or delete. Its port runs the same load on MinIO with a cap of 40, behind a front that refuses `If-Match` of an absent key, which that release of MinIO takes. With `13e2537`, 38 of 70 points were rolled up, and a bare majority saved no write. Now all 70 are, and it saves 100 of 100. The project's test had the same kind of store, and now has one with versions.

So a store that caps versions and lets nobody delete them still stops maintenance, which is a known issue. Only new keys would help there. A leader of an old term holds an ETag of the old key, and a restore fences through that key too. So each move needs a last write to the old key, before a cap that nobody knows, and every released program that reads those keys would have to follow it. `TestRollupsGoOnAtACapOnVersionsThatCannotBeDeleted` is expected to fail.

**Cost.** Such a store must let the writers list and delete those versions. Where they may, any 500 to such a rewrite can cost old versions of that record.

**Test.** `TestRollupsGoOnAtACapOnVersions`, `TestARecordIsRewrittenPastACapOnVersions` and `TestTheVersionsOfOtherObjectsStay`.
