# A small writer could not read the packed rollup that it had made

**Found** by a developer (a model), who gave a writer of 256 MiB 800 fields with names of 60 KB, and two tiers of rollups.

**How it showed.** The second tier was parked: "the task needs 263 MiB of memory, and this node has 114 MiB for work".

**Cause.** A packed row group had up to 8 MiB, and its reader takes room for 32 times that, since a footer does not say how many cells it has.

**Fix.** Such a group has up to 2 MiB. Those that an earlier release made still need a larger writer.

**A twin.** The test, with 100 such fields, still failed. Its rollup was not packed, and had a footer of 70 MB. A file whose names take over 4 MiB is now always packed.

**Cost.** A packed file has up to four times the row groups. Other tools see no columns in a file with 4 to 42 MiB of names.

**Test.** `TestTheLeastNodeRollsUpItsOwnRollupOfLongNames`.
