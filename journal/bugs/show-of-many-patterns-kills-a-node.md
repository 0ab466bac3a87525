# One SHOW took a reader past its memory

**Found** by a tester (a model). The release has it too.

**How it showed.** `SHOW FIELD KEYS FROM /./,/./,...` with 9,000 patterns over 5,000 tables took a reader of 512 MiB past its limit after over a minute.

**Cause.** The matches of each source were appended to one list, and the repeats were dropped only at the end.

**Fix.** They go into a set, and the statement is refused once its sources have repeated tables 20,000 times, which is the limit of a `SELECT`. One pattern may still match any number.

**Test.** `TestSourcesThatRepeatTablesAreRefusedAtOnce`.
