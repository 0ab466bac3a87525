# A reader fetched again what fitted its cache

**Found** by a model that measured readers at their limit, as `a-reader-fetches-again-what-fits-its-cache`: 37 MiB of files overflowed 163 MiB for ever.

**Cause.** Decoded pages went only together with their stored bytes. A flush was held in its tail and again in its strips, and stayed after its merge. A sieve went with its footer, which the sieve itself kept from being used.

**Fix.** Pages have an order of their own, and beyond a quarter of the cache they age 16 times as fast. To drop them first always would leave none in a full cache, and every cache fills. Strips point into the tail. Every 5 s the cache asks the catalog which young files are left. Sieves have a third order. A small row group is taken whole at its second request, but only while the cache is under half full: a reader that is asked for two fields of twenty would otherwise push those out with the rest.

**Cost.** A listing of each minute that has a young file in the cache, every 5 s. See [the figures](../query-lanes.md).

**Test.** `TestFilesThatFitTheCacheAreFetchedOnce`, `TestAFlushIsHeldOnceAndOnlyWhileItIsListed`, `TestASieveOutlivesItsFooter`, `TestASmallFileIsTakenWholeAtItsSecondMiss`.
