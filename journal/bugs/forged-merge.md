# A compactor could forge or drop rows

**Found** by its authors, as what [the check of a merge's footer](unconfirmed-merge.md) left open.

**How it showed.** A compactor that left rows out and called them overridden, or changed a value, landed its merge, and the inputs were deleted. Reading the code showed two more ways round that check:
a landing with no output was not looked at, and one that reached the writer before its claim was judged with no inputs.

**Cause.** No writer read a merge's rows.

**Fix.** The writer that feeds a compactor reads both sides before the landing enters the log. It refuses one whose claim, inputs or index it does not have.

- The engine is a `model.Comparer`. It merges the inputs again as far as a sum of keyed hashes of each cell, with its series, time and version, and sums the outputs as they are stored.
  It also checks what a read goes by without looking: the bounds in the footer, and the stripes.
- Any other executor rewrites both sides, and the rows and spans must agree.
- A comparison can outlast a request, so a compactor repeats its landing until its lease ends, and the writer joins the repeat to the comparison under way.

| Rejected | Why |
|---|---|
| Make the merge again and compare bytes | Merges would stop whenever two builds encode differently. |
| Sum the inputs with no sort, and sort only if the sums differ | An output that kept its overwritten points would pass, and a rollup takes a file to hold each point once. |
| Hide the deletes that came during the merge on both sides | Such a delete can end before the landing, and rows forged under it would then show. |

**Cost.** A writer spends about what the merge took. In one run of `BenchmarkMergeFirst` and `BenchmarkCompareFirst`, on three shared cores, a point of the feeds A, B and C took 79, 189 and 193 ns to merge, and 76, 259 and 266 ns to compare.
It reads the inputs and the outputs once more. Two large comparisons run at once, each with up to a merge's memory, so the writers now bound how fast the compactors go. A compactor of an earlier release does not repeat a landing,
and loses a merge whose comparison takes over 10 s. A merge of files of which a writer owns only some no longer lands.

That left [executors that are no `Comparer`](forged-merge-with-no-comparer.md).

**Tests.** `TestAMergeWithAForgedAccountLosesNoRow`, which now runs through a writer; `TestAComparerLetsNoForgedValueLand`, `TestAWriterConfirmsNoLandingThatItCannotCompare`, `TestALandingIsSentAgainUntilItsWriterHasAnAnswer`,
`TestNoForgedMergeComparesEqual`. Every merge in the engine's tests is compared too. On processes, compactors of all three releases merged beside these writers with no refusal, and a build that changed one value landed nothing.
