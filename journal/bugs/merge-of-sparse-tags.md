# Merging 4 MB of sparse tags took over 4 GiB

**Found** by a tester (a model), with `merge-of-sparse-tags`: 15,840 tag names, two on each line.

**Cause.** A merge took its inputs' slots for their cells, so an output that was 0.02% full was not packed. Encoding and decoding both made a vector of every tag for every row.

**Fix.** A merge counts real cells, from the footer's null counts, and writes fewer files at once if they are very wide. Tags are encoded one at a time. A row group whose tags are
under an eighth full decodes to whole series, which also serves the files that earlier builds merged. The null counts only choose between two right ways, since nothing vouches for them in an unsealed file.

**Cost.** Such a merge is now packed, as the manual said, so only Keelson reads it.

**Test.** `TestSparseTagsTakeNoMemoryForTheirEmptySlots`.
