# Below level 4, take-back fails beside a fast stream of deletes

**Found** by a tester (a model), on [the fix for a delete that races take-back](bug-take-back-races-a-delete.md), which caused it.

**How it showed.** At level 3, beside 170 deletes a second on another table, `take-back` failed three times running with "deletes keep coming". It passed at 56 a second, and at level 4. Deletes that overlap the object's own table and time do the same at either level, from about 15 a second. No value was wrong.

**Cause.** Below level 4 the leader refuses a copy if any delete has come since it was made, of whatever table. Take-back gives up on an object after eight tries.

**Not fixed,** for lack of time. The leader could keep the index of the last delete for each family of tables. The fix that caused this stays, since the old bug brought erased rows back.

**Test.** `TestBelowLevel4TakeBackEndsBesideDeletesOfAnotherTable` is expected to fail. Its leader is a stand-in with the same rule, which `TestAChangeAsOfAnIndexFollowsNoLaterDelete` shows of the real one.
