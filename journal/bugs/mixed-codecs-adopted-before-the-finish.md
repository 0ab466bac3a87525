# A file that the last release misreads was adopted before the finish

**Found** by a tester (a model) of upgrades.

**How it showed.** At level 5 this build adopted a file whose row groups have different codecs. After a rollback its sum was infinite, and a delete then wrote that garbage into a new file.

**Cause.** Release 13e2537 decodes every row group with the first one's codec. This build reads them right, and had no gate.

**Fix.** Such a file is refused until level 6. Pages that the release cannot decode at all, such as Spark's chunked LZ4, are still adopted, as that release adopts them too. Its queries of them fail aloud.

**Cost.** Such files wait for the finish.

**Test.** `TestAFileWithMixedCodecsWaitsForLevelSix`.

**Since.** Levels 4 and 5 are [no longer served](../levels.md#level-7-and-serving-one-old-level), so what is said here of serving them has gone, with its tests.
