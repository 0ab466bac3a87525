# Taking back left a packed merge

**Found** by a tester (a model): `take-back-leaves-a-packed-merge`.

**How it showed.** A table had 18,000 field names. Its merge was left as "may be a rollup's", and 0 of 20 points came back.

**Cause.** A packed file's footer does not say which kinds of cell it has.

**Fix.** The engine reads the first row group of such a file. No file holds both points and summaries.

**What is left.** If a listed merge is damaged, it is named, but its inputs are not tried in its place.

**Cost.** One more read for each packed object.

**Test.** `TestDescribeTellsAPackedMergeFromAPackedRollup`.
