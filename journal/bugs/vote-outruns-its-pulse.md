# A vote outran its pulse, and a failover took one more sync

**Found** by the simulator, when a developer (a model) ran 400 more seeds of `failOverAmongSlowDisks`. Seed 112, which took 15.8 s at ce1e82f, took 8.0 s by then, and its old cause was not traced. Seed 280 took 11.6 s.

**How it showed.** With syncs of 1.5 s and a round trip of 1.2 s, the new leader's first append held only the empty entry. The waiting changes needed a second round of syncs.

**Cause.** A voter took over 2 s to sync its vote, so its pulses called its disk dead. The vote arrived up to 50 ms before the pulse that said otherwise. In that moment the winner saw no live majority, and appended nothing.

**Fix.** A granted vote outdates what the pulse before it said of the disk.

**Cost.** None is known.

**Test.** `TestAVoteAfterALongSyncOpensTheTermInOneAppend`.
