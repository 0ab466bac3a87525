# A huge object at a control key was read whole

**Found** by a developer (a model), and admitted in the journal. Every node reads the claim, and every writer the ledger, the head and the witnesses, so one large upload to such a key reached them all.

**Cause.** A read took whatever the store sent. So did a read of a range, from a store that ignores ranges.

**Fix.** Of such a record at most 1 MiB is read, which then parses as another program's object, as a small one does. A range is read only as far as it was asked for.

**Test.** `TestAHugeObjectIsNotReadWholeForARecordOrARange`.
