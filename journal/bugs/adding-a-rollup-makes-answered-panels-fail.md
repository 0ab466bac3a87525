# Adding a rollup made answered panels fail

**Found** by a tester (a model): `adding-a-rollup-makes-answered-panels-fail`.

**How it showed.** Hours and then weeks were added to a table whose first points had expired. Later each query of that first week was refused.

**Cause.** Neither rollup was whole in all of it, so each might have had points that the other lacked.

**Fix.** A window is set aside if the finer tables are whole from its first point to its last. It can then have no point that they lack.

**Cost.** One more read of that window.

**Test.** `TestAWiderRollupThatIsAddedLateCausesNoRefusal`.
