# A wide rollup held gigabytes of footers

**Found** by a tester (a model): `wide-rollup-fills-the-leader`. e50b777 has it too.

**How it showed.** Four tables of 60,000 devices with 400 booleans each were rolled up. The leader passed 4.5 GiB before any landed.

**Cause.** An output keeps about 600 bytes for each column of each row group until it ends. A row group had a fixed number of cells, and each share was cut among 16 outputs. With 2,000 columns that made groups of about 100 rows.

**Fix.** The size of a row group, and the number of outputs, follow the width, so that a column has about 1,024 cells in each group. The case now peaks under 1.4 GiB.

**Cost.** A rollup of over 256 columns has larger row groups. One that goes by small shares has fewer files, so a late point remakes more stripes.

**Later.** The footers were still charged to no budget. A writer now encodes each row group's part of the footer at once, which takes under a tenth as much, and counts that in the file's length, for which a rollup in passes pays.
A rollup decodes each part once more at the end, to place its keys.

**Tests.** `TestAWideRollupInSharesHasFewRowGroups` and `TestAWideFileHoldsLittleForEachColumnUntilItEnds`.
