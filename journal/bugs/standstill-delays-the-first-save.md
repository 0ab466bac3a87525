# After a standstill, the first save is late on a slow bucket

**Found** by a tester (a model) of [the fix for hung writers](hung-writer-vouches.md): `standstill-adds-seconds-on-a-slow-bucket`. It is still open, and loses nothing.

**How it shows.** Two of three writers are down for 44 s, one returns, and each call to the bucket takes 1.5 s. The first save takes 12 to 14 s. After 30 s, or at e50b777, it takes 8 to 9.

**Cause.** The look that ends a writer's doubt may begin only once an entry has been applied, and changes are refused until it is answered. So the first change no longer goes with the term's first entry, and waits for
a write of the ledger under way and for its own.

**Weighed, and not built.** The leader could take changes while in doubt, and hold their answers until the look. That still costs the look, which makes 9.5 to 10.5 s here. And a cluster that a restore has ended would
answer "unknown" where it now refuses. To undo the first fix would lose confirmed changes.

The calls cannot go side by side. A look that is sent before the first entry is saved may be answered just before a restore ends the epoch, and the restore has then seen nothing move.

**With the archive.** The doubt now ends when the term's first entry is archived. That takes a write, and a listing which shows that trimming had not freed its key. At first the save took 13.7 s in the simulator.
With [three calls taken out](../epoch.md#the-first-save-after-a-restart) it is within 10 s in most seeds, and takes 11.2 s in the worst of 32. A segment with no entry, sent during the election, would also make a restore lose.
But a minority that can save nothing would then write one every 40 s, and no restore could ever finish beside it.

**Test.** `TestAMajorityThatReturnsToASlowBucketSavesInTime` is expected to fail.
