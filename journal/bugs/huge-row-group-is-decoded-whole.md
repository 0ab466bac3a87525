# A row group of gigabytes was decoded whole

**Found** by a developer (a model), as what [an earlier fix](long-field-names.md) left.

**How it showed.** By reading: the third release merged up to 262,144 long strings into one row group. A delete or an expiry of that file held them all, on each leader in turn.

**Cause.** New row groups are bounded, but the decoder trusted that of old ones too.

**Fix.** A group with over 64 MiB of strings or packed cells is measured row by row, and then visited in pieces of 32 MiB. Queries and rollups keep no strings, and are as they were.

**Cost.** Each page of such a group is decompressed once to be measured, and again for each piece that it has rows of. A page of 8,192 rows is one block of Snappy, so it is still held whole for that moment: up to 512 MiB for a column of strings.

**Test.** `TestARowGroupOfTooMuchTextIsDecodedInPieces`.
