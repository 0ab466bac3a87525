# An erasure made the drop of a rollup final

**Found** by a tester (a model): `erasure-makes-the-drop-of-a-rollup-final`.

**How it showed.** The rollup had been set again. After any erasure its drop could never be undone, and the erasure stayed pending.

**Cause.** A delete gave up on a dropped rollup as soon as any other order had touched its name.

**Fix.** It gives up only if the drop is blocked for good, or the name holds a rollup of other points. A delete that names a rollup beside reaches it too.

**Cost.** None.

**Test.** `TestAnErasureLeavesTheDropOfARollupUndoable`, `TestADeleteSparesTheRowsOfAnotherFamilyUnderADroppedName`.
