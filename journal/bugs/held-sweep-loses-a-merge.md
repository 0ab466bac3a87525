# A merge was deleted while the sweep was held

**Found** at e50b777 by a tester (a model): `held-sweep-loses-a-merge-after-a-restore`.

**How it showed.** The only copy of 40 points was gone by the time of taking back.

**Cause.** The restored state had a compactor's claim open. In the lost history it had landed. In the new one it was abandoned, and its output was condemned as written in vain.

**Fix.** A restore closes every open job, and leaves their outputs to taking back and the sweep.

**Cost.** None.

**Test.** `TestARestoredStateHasNoOpenJob`.
