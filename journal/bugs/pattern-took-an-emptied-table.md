# A pattern took a table that had been emptied

**Found** by a tester (a model): `pattern-takes-a-table-that-a-delete-has-emptied`.

**How it showed.** A table that kept everything was erased and loaded again. It got a pattern's retention, and lost 100 of 100 points.

**Cause.** The state forgot a table with no file and no policy, and so took it for new.

**Fix.** A table keeps a mark from its first delete or expiry until it is dropped. A client that removes the last file sets it only under a pattern, since such tables may come and go in any number.

**Cost.** An emptied table counts toward the limit on tables until it is dropped.

**Test.** `TestNoPatternTakesATableThatHasBeenEmptied`.
