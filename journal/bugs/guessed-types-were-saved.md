# A guessed type was saved for good

**Found** by a model that tested upgrades, and one that tested queries. After a conversion, integers and booleans were listed as floats. After an upgrade, `max` of new booleans gave 1.

**Cause.** The survey guessed a kind from a rollup's summaries, and committed that as a fact. The type of a `min` or `max` came from the schema.

**Fix.** Windows from below level 3 are not read where the raw rows are whole. From level 6 the survey commits only that a kind is open, and the guess yields to any kind that is told later. Where a field has several kinds, a row's first and last points decide. A `mean` over windows from below level 3 is refused if the field is known to have strings.

A guess that level 5 has saved is removed like [any name that no point has](erased-names-are-still-listed.md).

**Test.** `TestAKindIsGuessedOnlyWhileNoneIsKnown` and `TestBooleansStayBooleansBesideAStrayInteger`.
