# A query's list of files was outside every budget

**Found** by a developer (a model), by reading, beside [the long answers](many-long-answers.md). Each of 256 queries could hold 200,000 files, about 50 MB, while it waited for memory.

**Cause.** The files were collected first, and memory was reserved after.

**Fix.** A query counts its files, reserves memory for them with the rest, and only then collects them. Up to 1,024 are kept from the first look.

**Cost.** A query of more files than that walks its listing twice.

**Test.** `TestAQueryOfManyFilesNeedsRoomForThem`.
