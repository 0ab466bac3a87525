# Checks of small merges took a writer past 4 GiB

**Found** by a tester (a model): `small-merges-fill-a-writer`. A fix caused it, [the comparison of merges](bug-forged-merge.md).

**How it showed.** Twelve tables of 400 booleans a line stored in 490 KB each. With three compactors, the writer that checked their merges peaked at 4.1 GiB.

**Cause.** A merge counted as small by its stored bytes and rows, and 16 of those are compared at once. Neither bounds what a file decodes to.

**Fix.** The engine estimates that from the footers, and takes it from 2 GiB that all comparisons share. The case now peaks at 1.0 GiB.
Merges of 60 KB strings, of 65 KB tag values and of sparse tags took that writer to 0.7, 1.0 and 0.25 GiB.

**Cost.** A comparison reads its footers first, and may wait for memory.

**Test.** `TestAComparisonWaitsForRoomForWhatItsFilesDecodeTo`.
