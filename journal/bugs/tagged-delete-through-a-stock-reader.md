# A reader judged a delete by its own executor's tags

**Found** by a tester (a model).

**How it showed.** `tagged-delete-through-a-stock-reader`: the delete was called removed, and the rollup counted 101 where the table had 1.

**Cause.** Whether rollups keep their tags was asked of the node that got the request, and not of those that made the rows.

**Fix.** A node that is no writer asks the writers, at every level. From level 4 a landing also records that its rows may lack tags, and the log then makes
those windows again whatever the node said.

**Cost.** A delete by tag through a reader takes one more round trip. If no writer can say, as when all run an older build, the reader goes by its own executor.

**Test.** `TestAReaderAsksTheWritersWhetherTheirRollupsKeepTags` and `TestADeleteByTagMakesAgainTheRowsThatLandedWithoutTags`.
