# The cluster made files that its writers could not check, erase from or read

**Found** by two testers (models), as `merged-file-is-too-large-to-erase`, `writer-cannot-check-a-wide-merge` and `one-write-of-sparse-tags-stops-a-table`. Each job was parked with "the task needs … MiB of memory".

**Cause.** A row group was bounded by its rows, and a flush was one group, so their memory followed the node that made them. The copy of a merged file had one output, which is held twice. A check reserved half the bytes of its files, which it never holds. Sparse tags were estimated at four bytes a slot, though they are decoded without their empty slots.

**Fix.** Every row group of points decodes to at most 16 MiB, which a writer of 256 MiB can copy. A copy has as many outputs as its writer's memory asks for. A check keeps the ends of only as many files as fit. Sparse tags are estimated by their values, which also frees the files that are already stored.

**A wrong guess.** The first estimate took a value to be as long as its chunk. The case passed, and the same write with distinct values still asked for 512 MiB.

**Cost.** Wide tables have more row groups. One that an earlier release made too large still needs a larger writer, and the error says how large.

**Tests.** `TestTheLeastWriterChecksAndCopiesAWideMerge`, `TestTheLeastNodeRollsUpAWriteOfSparseTags` and `TestNoOutputOutgrowsTheMemoryOfASmallWriter`.
