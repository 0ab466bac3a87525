# Hiding erased rows in a second adoption went wrong in five ways

**Found** by a tester (a model), in [an unreleased fix](erased-rows-return-by-adoption.md).

**How it showed.**

- A delete that came after the drop hid all 3,600 rows of the next adoption, and `--delete-originals` then destroyed the originals.
- Forty deletes that took no row of a file got it refused.
- Erased rows returned under another `--time`.
- Rows erased by `site=NULL` returned once that folder was read as no site.
- Merges copied the tags and times of hidden rows, while their delete was called `erased`.

**Cause.** The fix kept every later delete in the file's meta, and applied it under the new mapping. But a delete names rows by the old mapping, which is not remembered, and a hidden row is still a row to a merge.

**Fix.** Nothing is hidden now, and that key of the meta is gone. Only the deletes between the adoption and the drop count, and only if they overlap the file's old span. The file is adopted whole if its tags show that none of them matched, under any mapping. Otherwise it is refused. This holds at level 5 too. [Some deletes after the drop](erased-after-a-drop-return-by-adoption.md) have since been made to count.

**Cost.** The other rows of such an original need a copy under another key, and the deletes again. Times are not compared row by row, so a delete of a series within a gap of that series refuses the file too. So does a matching delete between a `drop-file` and the next adoption.

**Test.** `TestADeleteAfterTheDropDoesNotTouchTheNextAdoption`, `TestADeleteBeforeTheDropBarsTheNextAdoption`, `TestOnlyItsTagsShowThatAnOriginalLacksErasedRows`.
