# Wide lines that lay far apart took several times their charge

**Found** by a developer (a model), who tried the widest writes that a small writer takes, after a reviewer (a model) had suspected them.

**How it showed.** Five shapes were sent at growing sizes until they were refused: many tables of 990 fields, sparse fields, sparse tags, dense lines, and lines of 990 fields a day apart. One at a time, the worst peak was 213 of 256 MiB, and 363 of 512.
Six senders of the last shape took a writer of 256 MiB to 251. No run passed the limit.

**Cause.** A write is charged once for each column, but each of its files has them all, at about 125 bytes each. A flush could have a million such columns on a writer of any size. So 2 MB of text, which was charged 8, became 36 MB of files.

**Fix.** The columns of a flush's files may take an eighth of the memory for writes. Those six senders then peaked at 185 MiB, and 12 of their 18 writes were saved in place of 2. Each figure is of one run.

**Cost.** A small writer puts such a backfill into fewer files, each of which spans more time.

**Test.** `TestASmallWriterMakesFewFilesOfWideLinesThatLieFarApart`.
