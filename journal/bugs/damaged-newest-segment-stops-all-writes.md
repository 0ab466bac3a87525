# A damaged newest segment stopped all writes after a restart

**Found** by a review (a model) of the manual, which admitted it.

**How it showed.** No write was confirmed until an operator deleted the object.

**Cause.** A writer could learn neither where that segment ended, nor whether it was a fence.

**Fix.** Once its witness is stored and the head shows its epoch, a writer goes on behind the segment with all that followed the last sound one. A replay takes that for no hole.

**Cost.** None.

**Test.** `TestWritersThatRestartGoOnBehindADamagedNewestSegment` and `TestASegmentBehindADamagedOneMendsTheChain`.

A lost head still stops maintenance, and is a known issue. If a leader could create it, a former leader could too. No fix was tried.
