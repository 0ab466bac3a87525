# One damaged object kept all later writes out

**Found** at e50b777 by a tester (a model): `damaged-object-stops-take-back`.

**How it showed.** Each run stopped at the same object, as `unavailable`.

**Cause.** Damage beyond the footer was a plain error, like that of a failed read.

**Fix.** If every read of an object was answered and its copy still fails, the fault is the object's. It is named and left. That holds for any database's format.

**Cost.** None.

**Test.** `TestADamagedObjectIsLeftAndAnUnreadableOneIsTriedAgain`.
