# A shared result died with the query that began it

**Found** by a model that measured readers at their limit. In an overload, 3 to 10% of results were lost so.

**Cause.** It was made under the first query's context, and that query is also the first to run out of time.

**Fix.** It has a context of its own, which the last query that wants it ends.

**Cost.** A query whose client has gone stays until then.

**Test.** `TestAResultOutlivesItsFirstAskerOnlyWhileAnotherWaits`.
