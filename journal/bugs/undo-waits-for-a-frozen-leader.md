# An undo through a reader waited for a frozen leader

**Found** by a tester (a model): `undo-through-a-reader-waits-for-a-frozen-leader`.

**How it showed.** The command waited until the grace had ended, although another writer led.

**Cause.** The reader passed it on with no timeout and no pings.

**Fix.** It uses the transport that pings.

**Cost.** A pause of the leader of 2 s makes such an undo begin again.

**Test.** `TestAnUndoThroughAReaderOutlastsItsLeader`.
