# A crowded hour takes its square to merge

A tester (a model) started a compactor on a table that had gone unmerged for an hour. With 130,000 files in that hour it merged a few files a second, which is fewer than writers add.

**Cause.** The executor reads all files that it is offered to choose one merge. The compactor offered it the whole hour for each merge, and 64 more times in each round only to count its backlog. That count took longer than a round, so a round made one merge.

**Fix.** An hour is offered in parts of at most 8,192 files, which was already the bound for wider periods. The compactor remembers the first part that has work. Its backlog counts that part exactly, and takes the files behind it for ready.

| 129,600 files of six fields, one compactor of three cores | Files a second |
|---|---|
| Before (5a7a3960) | 18, 18, 18 |
| In parts (37216143) | 7,005, 6,317, 6,972 |

The builds ran in turn on an idle machine of 32 cores, with a local bucket that adds no delay, until two thirds of the files had gone or for 40 s. The points were counted afterwards.

| Option | Why not |
|---|---|
| Count with one plan in place of 64 | An earlier trial got 949 files a second at 32,000 files. Each merge still reads the whole hour, so the square remains. |
| Plan all merges once, and claim them in turn | A later choice can overlap an earlier one, so each claim would need the obstacles checked again. A compactor that is behind would also lose the files that came meanwhile. It was not built. |

A part's edge can cut a slot in two, which costs one more small merge for each part.

**Test.** `TestACrowdedHourIsMergedInParts`.
