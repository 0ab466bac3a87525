# An adoption believed the bounds in a footer

**Found** at 13e2537 by a tester (a model): `adopted-file-expires-by-a-wrong-footer`, `tag-outside-its-footers-bounds`, `statistics-with-no-null-count`.

**How it showed.** Retention deleted a file with 360 recent rows. A query for one site found 0 of 100 rows. A repeated row with a null tag counted twice. A damaged value or a bad tag passed the adoption, and then stopped the table's rollups.

**Cause.** Only the footer was read, and its statistics were taken for facts.

**Fix.** The adoption decodes every value. A time outside its bounds refuses the file. The statistics of tags are used only if the file's meta says that they were found true. A file that the last release adopted has its times read before a job drops it whole.

**Cost.** See [the design](../checked-adoption.md). The files of the last release are skipped by their tags' bounds only [once a read has checked those](query-reads-a-whole-unchecked-original.md).

**Test.** `TestAnOriginalThatWouldFailOrMisleadALaterReadIsRefused`, `TestWrongStatisticsOfATagChangeNoAnswer`, `TestRetentionDropsNoFileByASpanThatIsWrong`, `TestADeleteDropsNoFileByASpanThatIsWrong`.

**Still open.** A query skips a file of the last release by its span in the catalog. To doubt that span would make every query open every such file, and the log has no entry that widens one. Neither was built.
