# A rollup that was set after a retention hid fields and tags

**Found** by a tester (a model): the rollup counted 100 points of a field, InfluxQL gave no row for it, and `GROUP BY *` merged two series.

**Cause.** The surveyor read as a client, and so pruned the names that only veiled rows had. A rollup's job sees those rows. The surveyor also passed over the windows that were yet to be made again, which a query of the rollup's own name still reads.

**Fix.** It lists the veiled rows too, and looks at each rollup where that is not whole. The raise to level 8 has each schema that was ever surveyed or pruned be surveyed again.

**Cost.** A name stays listed until the retention that hides its last point is final. After the finish, nodes read footers for names until the survey has passed.

**Not chosen.** To prune nothing while any order can be undone would keep an erased name listed for as long as a table gets one delete in three days. Rows that a delete hides come back only by an undo, and that already asks for a new survey.

**Test.** `TestARollupThatIsSetAfterARetentionKeepsTheNamesOfHiddenPoints` and `TestAWindowThatIsYetToBeMadeAgainKeepsItsNames`.
