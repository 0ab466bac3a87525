# A restore gave a dropped table its old origin

**Found** by a tester (a model): a point of the old bucket overwrote one of the new.

**Cause.** The restore repeated the drop from its receipt, and then took the origin from a checkpoint made before that drop.

**Fix.** A table that was dropped after the latest state inherits no origin. It costs nothing.

**Test.** `TestADropThatOnlyAReceiptShowsEndsTheOrigin`.
