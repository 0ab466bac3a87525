# Pages of Spark and fastparquet could not be read

**Found** at 13e2537 by a tester (a model): `pages-as-spark-compresses-them`, `int96-page-with-padding`.

**How it showed.** Spark's `lz4` was adopted, and every query then failed. fastparquet's INT96 was refused with no cause that a user could act on.

**Cause.** The library expects one chunk in each of Hadoop's blocks, bytes in each compressed page, and no padding.

**Fix.** Four codecs are our own, and decode only into the size that the page states. Padded INT96 is still refused, now with the option to change: a codec does not know its column, and an uncompressed page meets none.

**Cost.** Gzip copies each page once more.

**Test.** `TestABlockOfHadoopsLZ4MayHaveSeveralChunks`, `TestACompressedPageOfNullsMayHaveNoBytes`, `TestPaddedTimesAreRefusedWithTheirCause`.
