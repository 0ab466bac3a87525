# Long texts parked the merges of small nodes

**Found** by a tester (a model): at 256 MiB, plain writes with a text of 4 KB had merges parked, since "the task needs 119 MiB of memory, and this node has 114". Release 13e2537 has it too.

**Cause.** A row group could have 32 MiB of text, and a merge or its check reserves three times the largest. The bound on numbers had been fitted to the least of writers, and that on text had not.

**Fix.** A row group has up to 8 MiB of text. The tester's case now merges and erases with no problem in `status`.

**Cost.** A file of long texts has up to four times as many row groups.

**Left.** Files that earlier builds wrote keep their groups, so a node of 256 MiB can still refuse to merge those or erase from them. The tester's nodes of 512 MiB refused none. `TestTheLeastWriterCopiesAnEarlierReleasesGroupOfText` is expected to fail.

**Test.** `TestTheLeastWriterChecksAndCopiesWhatALargeNodeMadeOfLongTexts`.
