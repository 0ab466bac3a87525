# A moment of lost reads stopped every query of a node for 20 s

**Found** by a tester (a model), in [the bound on reads](reads-use-up-the-open-files.md): `lost-reads-hold-every-slot`. It was in no release.

**How it showed.** Under a limit of 1,024 files, the store left the reads of a tenth of a second unanswered. That query, and one of another table, took 20 s.

**Cause.** A copy queued for the same slots as its original. Lost reads kept theirs while sound ones passed, until they had all, and then no copy could go.

**Fix.** A copy goes on its original's slot, and a read gets none until it has been sent. Slots for copies alone would fill in the same way, in a slightly longer outage.

A waiting read also asked for a copy every 20 ms. With 32 queries of 250 files at 1 s a read, the node used 109 s of CPU in 169 s, and now uses 31.
The wait no longer counts towards a call's two minutes, which only those copies had let the queries outlast.

**Cost.** Copies were then bounded only by their pacing, which was [another bug](copies-use-up-the-open-files.md).

**Tests.** `TestLostReadsThatHoldEverySlotAreSentAgain`, `TestAReadGetsACopyOnlyOnceItHasBeenSent`.
