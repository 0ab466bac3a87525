# An export broke where a sensor had sent only strings

**Found** by a tester (a model): `kw * 1000` failed with a type error, though the field mostly has numbers.

**Cause.** Each part settles its types by the values that it finds. One that found only strings took the field for a string.

**Fix.** Where that fails and the field has had numbers too, it counts as a number, as it already did for booleans.

**Cost.** None.

**Test.** `TestAPartWithOnlyStringsHasNullsInItsArithmetic`.
