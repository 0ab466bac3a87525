# The footers of wide files took a small writer past its limit

**Found** by a tester (a model): a writer of 256 MiB peaked at 320 while it rolled up the rollup of a table with 900 fields.

**Cause.** The notes blamed the footers of the files that a rollup writes. A profile gave those 14 MB, and 148 MB to the ones that it read. The library's decoder builds about 600 bytes for each column of each row group, and a pool kept each such tree for the next file.

**Fix.** Only the fields that a read uses are decoded, and nothing of them is pooled.

**A twin in queries.** A query takes room for a tail of about 100 KB for each file that it opens ahead, and then read footers of up to 2 MiB unasked. Such files now share half of its read-ahead, and the others wait.

**Cost.** Each opening allocates, and a query needs one more request for a wide file whose footer is not cached. Neither was measured. Damage to a field that no read uses goes unnoticed in a file with no seal.

**Tests.** `TestOpeningAWideFileTakesLittleMemoryForEachColumn` and `TestAQueryOpensFewWideFilesAhead`.
