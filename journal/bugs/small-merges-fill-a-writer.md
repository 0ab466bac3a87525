# Checks of small merges took a writer past 4 GiB

**Found** by a tester (a model): `small-merges-fill-a-writer`. A fix caused it, [the comparison of merges](forged-merge.md).

**How it showed.** Twelve tables of 400 booleans a line stored in 490 KB each. With three compactors, the writer that checked their merges peaked at 4.1 GiB.

**Cause.** A merge counted as small by its stored bytes and rows, and 16 of those are compared at once. Neither bounds what a file decodes to.

**Fix.** The engine estimates that from the footers, and takes it from 2 GiB that all comparisons share. The case now peaks at 1.0 GiB.
Merges of 60 KB strings, of 65 KB tag values and of sparse tags took that writer to 0.7, 1.0 and 0.25 GiB.

The same tester then showed what that left, and a twin:

| Find | Cause | Fix | Peak |
|---|---|---|---|
| `spelled-series-fill-a-writer` | Beside sparse tags a pile spells out each series, which no footer tells. | A comparison's pile is held to its reservation, and takes several passes if need be. | 3.6 GiB, now under 1 |
| `deletes-of-flags-fill-the-leader`, which e50b777 has too | A rewrite's memory follows its stored size, but a row group is decoded whole. | Rewrites take three times their largest row group from 1 GiB that they share. | 5.0 GiB, now under 1 |

**Cost.** A comparison reads its footers first. It and a rewrite may wait for memory.

**Tests.** `TestAComparisonWaitsForRoomForWhatItsFilesDecodeTo`, `TestAComparisonOfLongSeriesKeepsToItsReservation`, `TestARewriteWaitsForRoomForItsLargestRowGroup`.
