# A move failed on a store that answers 409

**Found** by a tester (a model): `move-fails-on-a-store-that-answers-409`.

**How it showed.** The first promotion failed in 5 runs of 5, and twice stopped the old cluster without saying so.

**Cause.** Any error at the stopper's key ended the fencing, and a 409 only means that a writer is racing for it.

**Fix.** A 409 is a lost race, and other errors are tried again for 3 s.

**Cost.** None.

**Test.** `TestAPromotionOutlastsOverlapsAndPassingFailuresAtItsStopper`.
