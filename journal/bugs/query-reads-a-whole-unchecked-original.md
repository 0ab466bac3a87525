# After the upgrade, a query of one series read a whole original

**Found** by a tester (a model), in [the fix that doubts a footer](adoption-believes-a-footer.md), before its release: `upgrade-makes-a-query-read-the-whole-original`.

**How it showed.** The last release had adopted 10 million rows, sorted by turbine. A cold query of one turbine went from 3 MB and 0.15 s to 122 MB and over 8 s.

**Cause.** The statistics of such a file's tags were doubted for good. No row group was skipped, and each was compared with all the others.

**Fix.** A read that would gain by a group's statistics first reads that group's tags and holds them against the footer. The result is cached with the footer. A group whose statistics are wrong is read in full, as before.
To check the whole file as it opens was ruled out: a query of one minute would then read the tags of a year.

**Cost.** The cold query took 4.6 MB and 0.24 s, against 3.2 MB and 0.05 s on the last release, in one run. Each node pays that again after a restart, or once its cache has dropped the footer.

**Test.** `TestAQueryOfOneSeriesReadsLittleOfASortedFileThatWasNeverChecked`, `TestWrongStatisticsOfATagChangeNoAnswerInAFileThatWasNeverChecked`.
