# A file with a long footer was opened again for every query

**Found** by a model that measured readers at their limit, as `a-wide-rollup-is-opened-again-for-every-query`: 54 requests and 33 ms for each repeat.

**Cause.** A small query has too little room to open such a file ahead. It then opened it in its turn, by a path that had no cache.

**Fix.** Both attempts open a file through one function, which uses the cache.

**Cost.** None. A query's allowance still keeps a huge footer out. A window that is made late is still not cut at the stripes.

**Test.** `TestALongFooterThatFitsTheCacheIsFetchedOnce`.
