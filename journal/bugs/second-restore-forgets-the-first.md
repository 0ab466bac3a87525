# A second restore forgot what the first knew

**Found** at e50b777 by a tester (a model): `second-restore-deletes-later-rows`, `second-restore-undoes-a-correction`, `second-restore-strands-unlisted-rows` and `second-restore-forgets-a-named-delete`.

**How it showed.** After two restores, taking back dropped all 50 rows that came after a delete, undid corrections, or took nothing and named nothing. A delete that the first had named was gone from the second's list, which called itself complete.

**Cause.** A restore read one checkpoint and no earlier report. A repeated delete has a new index and time there, and the objects that the first restore left are in no state at all.

**Fix.** A restore follows the reports back to its source's epoch. It keeps each delete's first index and time, whether it was undone, and the index up to which the first list was complete. Until the sweep has been released it keeps the objects' fates too.

**What failed.** The random histories found three mistakes in the first version. A report's short record of an earlier delete replaced the fuller one that the checkpoint gave. The cure for that let a receipt replace the record that the delete was undone.
And taking back still read the source's own orders, where it met repeated deletes at their new indexes.

**Cost.** `--undo-delete` takes the index at which a delete was first saved, which the dry run shows.

**Test.** `TestASecondRestoreKnowsWhatTheFirstDid`, `TestManyRestores`.
