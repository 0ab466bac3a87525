# A tag called `_name` was shown as the name of its table

**Found** by a tester (a model), as `tag-named-_name-is-exported-as-the-table`. An export lost the tag.

**Cause.** A condition may test the table by that name, and columns used the same look-up.

**Fix.** A column has the tag if the table has one of that name.

**Cost.** None.

**Test.** `TestATagWithTheNameOfTheTablesOwnIsShownAsWritten`.
