# Every alarm was refused, and status was silent

**Found** by a tester, with the case `every-alarm-is-refused-and-status-is-silent`. All lines of one table were malformed, or lacked the scope's tag, in batches with sound lines of other tables.

**Cause.** Only lines that had reached a table's door were counted under a table.

**Fix.** Any refused line counts under its table, if the name was read to its end. Garbled lines now bring more names, so a table that was refused only once gives up its place among a sender's sixteen.

**Cost.** None.

**Test.** `TestAReceiptCountsEachLineOnceByItsOutcome` and `TestWhichSendersNeedAPerson`.
