# Two random tests failed by chance

**Found** by CI, once each. The release has both.

**A comparison of two summaries.** `TestAComparisonPassesJustTheRightCellsInAnyLayout` draws a new seed in each run. Under `-rapid.seed=11254136151919343375` it offered two summaries of one point unchanged, beside a raw point, and the comparison refused that.
A merge of those inputs adds the two up, so no honest merge gives that output, and the test's model is older than that rule. It passed 32 other runs of 32. At first the sort seemed to lose both cells, but the shrunk case counted zero and zero.
The model now draws no two summaries of one point. `TestAComparisonPassesTwoSummariesOfOnePointOnlyWithAllThatTheyCount` has those, with the sum that passes and the forgeries that do not.
A model that checked this change found it weaker: six fixed cases replace random forgeries of such pairs. It also noted that unchanged pairs pass where nothing is in doubt, so the verdict on them depends on the path, and a false refusal is not ruled out. That was not traced.

**A planted bug in the sieve.** `TestTheMapOfPointsCatchesPlantedBugs` once searched 5,000 histories for 21 minutes without catching it, where it usually takes seconds. The histories are seeded, but the hash of a tag is seeded anew in each process, and the bug shows only if two values share a word.
That is by reading, since the failing seed cannot be had again. The planted build now has a fixed hash, and the same two bugs were caught in five runs of five.
