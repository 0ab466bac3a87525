# `points.sql` rounded integers beside a float that no longer counted

**Found** by a tester (a model).

**How it showed.** A field of integers once got a float, which was corrected or deleted. While a file still held that float, the script gave the field as doubles, and rounded its integers over 2^53. Keelson's own answer was exact.

**Cause.** The script took a field's type from the files' columns. An earlier fix went by the last values for strings, and missed this twin.

**Fix.** Such a field repeats its integers in a column of their own. They take its name if all of its last values are integers, by the same search as for strings.

**Cost.** One more column, and one more pass over the rows, for each field that has both floats and integers.

**Test.** Three cases of `TestTheDocumentedScriptReadsAFieldWhateverItsColumnIsCalled`.
