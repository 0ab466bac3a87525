# A wide write took 80 times its text

**Found** by a tester (a model): `wide-writes-take-80-times-their-text`.

**How it showed.** Four writes of 28 MB, each with 1,000 tables of 1,000 fields in five types, took a writer past 2.5 GiB. Each was within every limit.

**Cause.** A write was charged only for its text. A column takes about 500 bytes, and as few as 4 in the text.

**Fix.** The parser tells of each tag and column that a line adds, and these have a budget of their own. A write for which there is no room now gets 429. One that could never fit gets 413, on which Telegraf halves it.
The first 16 are free, so wide writes cannot shut out plain ones. The case now peaks at 649 MiB, and at 756 MiB with one type for each field, which is the widest write that is taken.

**Cost.** A request with over 2^20 columns, which needs fields of several types, must be split.

**Tests.** `TestAWriteIsChargedForItsColumns`, `TestAWriteThatCouldNeverHaveRoomIsToBeSplit`.
