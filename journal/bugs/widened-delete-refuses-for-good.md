# A widened delete made InfluxQL refuse an hour for good

**Found** by a tester (a model), even for a turbine that the delete had not touched.

**Cause.** The delete took one series from the whole hour, and from only two of its minutes. The first minutes had expired. So each rollup did have points that the other lacked.

**Fix.** A widened window lacks only whole series. It answers for those that it has, and the finer tables for the rest.

**Cost.** Such a query reads the window's series once more, and caches nothing of the finer part. A window that was itself made from widened ones may have a part of a series, so it is completed only from its own source.

**A wrong guess** was to use the finer rollup there. That lacks the expired minutes of every series.

**Test.** `TestAWidenedWindowAnswersWithWhatAFinerRollupKeepsOfTheDeletedSeries`.
