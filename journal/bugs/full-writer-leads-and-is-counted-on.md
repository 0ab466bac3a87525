# A writer with a full memory kept the lead, and was counted on

**Found** by a tester (a model): `leader-with-a-full-memory-keeps-the-lead`, `safe-to-stop-counts-on-a-writer-with-a-full-memory` and `safe-to-stop-counts-on-writers-that-cannot-upload`.

**How it showed.** While the one small writer led, every write got 429 through every node, and the lead never moved. While it followed, it stayed ready, and a large writer was called safe to stop. So was the only writer whose uploads worked.

**Cause.** The pulse said that a writer was full, but only the refusal read it. The lead, `/readyz` and `safe to stop` each had their own list of what a writer must be able to do.

**Fix.** `Report.TakesPoints` says whether a writer can take points. `/readyz` goes by it, and so do `safe to stop`, `failureTolerance` and `criticalZones`: if all the voters together can save points, the rest must be able to as well. A full leader gives way, and a full writer ranks last, while a majority has room.
If no majority has room, nothing changes. A first draft barred every full writer, which would have kept the lead on one with no bucket just when retention is the only cure.

**A twin.** A reader was not told which writers are full, so its `status` lacked their `memory_short`. The feed's reports now say so (`TestAReaderIsToldWhichWritersAreFull`). It takes `safe to stop` from a writer.

**Tests.** `TestALeaderWhoseMemoryIsFullGivesWayOnlyIfAMajorityHasRoom`, and new rows of `TestStatusVouchesOnlyForWritersThatWouldGoOnSaving` and `TestAWriterIsUnreadyOnlyForAFaultThatAPeerLacks`.
