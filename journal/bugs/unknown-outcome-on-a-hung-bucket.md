# A bare majority on a hung bucket answered "unknown" after the first 3 s

**Found** by a tester (a model), in a record of clients: `unknown-outcome-after-the-first-3-s`. e50b777 has it too.

**How it showed.** Two of five writers crashed and the bucket hung. Changes were refused from 1 s on, but some that were sent between 3.3 and 6.3 s got "the outcome is unknown".

**Cause.** A follower sends its waiting changes to the candidate that it has voted for, to save a round trip. A bucket that hangs has not yet failed, so each new ballot looked likely to win.

**Fix.** A bare majority does that only within 1.5 s of its last leader. Never doing it would have slowed every failover among three writers.

**Cost.** One round trip after a late election in a bare majority.

**Test.** `TestABareMajorityOnAHungBucketRefusesAfterThreeSeconds`. Five of its eight seeds failed.
