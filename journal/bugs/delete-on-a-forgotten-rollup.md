# A delete that named a forgotten rollup reached nothing

**Found** by a tester (a model): `delete-on-a-forgotten-rollup-reaches-nothing`.

**How it showed.** The delete finished, and the rollup beside went on counting 60 of 60 points.

**Cause.** A cleared rollup with no rows is forgotten, and its name is then an empty raw table.

**Fix.** The name remembers its raw table, and a delete is refused while that family has files. To refuse every delete on an empty table would be wrong: one must still reach backups and the writes in flight.

**Cost.** The name keeps a small record until it is used or dropped. A rollup that an earlier release has forgotten cannot be told.

**Test.** `TestADeleteThatNamesAForgottenRollupIsRefused`.
