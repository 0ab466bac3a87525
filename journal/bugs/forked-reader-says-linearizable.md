# A reader that held lost changes called them linearizable

**Found** by a review of consensus, and at e50b777 by a tester (a model): `reader-with-lost-changes-calls-them-linearizable`.

**How it showed.** Every writer came back on an old disk, and no witness showed it. A reader went on listing its 2,000 lost files, without the change
saved since, under `linearizable` and `maxStaleness`.

**Cause.** Only the staleness bound was guarded against a fork. A confirmation compared indexes alone, and the new history's was below the reader's.
The reader also kept the lost state until the new log outgrew it, so `minIndex` passed at once too.

**Fix.** The answer to a read names its term, and a learner refuses one that is in a later term at no later index. When its news shows the same, it loads
the catalog again, and takes one at a lower index. The refusal alone would have left it useless for hours, at four entries a second.

**Cost.** None. A writer of an earlier release names no term, so behind it the reader learns of the fork from its news, up to 100 ms later.

**Test.** `TestAReaderThatHoldsLostChangesConfirmsNoRead`.
