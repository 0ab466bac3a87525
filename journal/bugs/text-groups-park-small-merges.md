# Long texts parked the merges of small nodes

**Found** by a tester (a model): at 256 MiB, plain writes with a text of 4 KB had merges parked, since "the task needs 119 MiB of memory, and this node has 114". Release 13e2537 has it too.

**Cause.** A row group could have 32 MiB of text, and a merge or its check reserves three times the largest. The bound on numbers had been fitted to the least of writers, and that on text had not.

**Fix.** A row group has up to 8 MiB of text. The tester's case now merges and erases with no problem in `status`.

**Cost.** A file of long texts has up to four times as many row groups.

**Left.** Files that earlier builds wrote keep their groups, so a node of 256 MiB can still refuse to merge those or erase from them. The tester's nodes of 512 MiB refused none. `TestTheLeastWriterCopiesAnEarlierReleasesGroupOfText` is expected to fail.
A second fixer (a model) read the code and built nothing. A smaller pile would bring the test's 119 MiB under 114, but only for texts that compress to nothing and an empty catalog, so it would pass the test and leave the bug. The group is held as a page, as strings and as it is encoded. A cure must decode, pile and check it in pieces, as is done only for groups of over 64 MiB, and charge for a piece.

**Test.** `TestTheLeastWriterChecksAndCopiesWhatALargeNodeMadeOfLongTexts`.
