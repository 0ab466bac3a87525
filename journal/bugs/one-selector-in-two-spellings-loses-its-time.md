# One selector in two spellings lost its time

**Found** by a tester (a model).

**How it showed.** `SELECT max(x::float), max(x)` was timed in 1970, and not at the maximum.

**Cause.** The calls were compared by their text.

**Fix.** A type that the field has anyway is left out of that text.

**Cost.** None.

**Test.** `TestOneSelectorHasItsTimeHoweverItsFieldIsSpelled`.
