# A damaged head stopped all maintenance until a person deleted it

**Found** by a model, in the manual, which gave the deletion as the cure.

**Cause.** The leader replaced only a head that was absent, though a damaged one says no less and no more.

**Fix.** It replaces a damaged head by its ETag, under the same rule: it first saves a new entry, and waits for the archive to take that. A head of a later format is still never replaced.

**Cost.** None. The tests that used a damaged head as a fault that lasts now use one of a later format, and the runbook a denied one.

**Test.** `TestADamagedHeadIsReplacedOnlyOnceTheArchiveVouchesForTheLog`.
