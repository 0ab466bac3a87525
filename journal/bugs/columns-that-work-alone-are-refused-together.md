# Columns that worked alone were refused together

**Found** by a tester (a model): `columns-that-work-alone-are-refused-together`.

**How it showed.** `last(status)` and `first(energy)` were each answered after expiry, but not in one statement.

**Cause.** The ends that any column needed were demanded of every field, and a rollup keeps none of a string.

**Fix.** Each field must have only the ends that its own columns use.

**Cost.** None.

**Test.** `TestEachFieldNeedsOnlyItsOwnEnds`.
