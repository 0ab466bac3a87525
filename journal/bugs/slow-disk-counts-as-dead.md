# Nothing was confirmed on disks that took over 2 s

**Found** at e50b777 by a tester (a model) of the whole cluster: `nothing-is-confirmed-on-disks-of-over-2-s`.

**How it showed.** With syncs of 2.4 s on every writer, 57 of 60 changes applied, no client was told so, and no window landed.

**Cause.** A write that was 2 s old made its writer count as dead, which was so at the end of every sync. Each time, all requests were failed for want of a majority. The 5 s for an answer were fixed too.

**Fix.** A disk is dead after twice its usual sync, and no sooner than 2 s. Usual is the second longest of its last five, so one stall teaches nothing. The wait for an answer grows by three syncs and
three round trips, up to 10 s.

**Wrong guess.** The quicker of the last two syncs. The end of a write is reported twice, so every other sample is near zero.

**Cost.** If disks that took 3 s stop for good, changes are refused after 6 s, and not after 2. Past about 4 s a sync, a save no longer fits in 10 s.

**Test.** `TestChangesAreConfirmedOnDisksThatTakeSeconds`.
