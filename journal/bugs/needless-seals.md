# All maintenance waited for seals that nothing needed

**Found** by a model that tried to refute [the argument about keys that nobody can seal](../no-fix.md#a-key-that-nobody-can-seal).

**How it showed.** A change of leader interrupted a rollup, and the bucket denied its key to every writer. All maintenance stopped, even if the old leader had uploaded the key already, or could never upload it.

**Cause.** A store judges its policy before a write's condition, so a seal of a key that is taken gets 403 and not 412. And a new leader sealed every open job, whether or not that had passed the gate.

**Fix.** After a denied seal the leader reads the key, and an object there is as good as a seal. If a seal fails and the head shows that the job never passed the gate, the leader does without it. The old leader may still
pass, so that holds only if this term replaces that very head. If the swap fails, the seal is tried and the head judged again. The job stays open until then, or a third leader would not know of it.

**Cost.** None while seals succeed.

**Tests.** `TestAKeyThatHasItsObjectNeedsNoSeal`, `TestAJobThatNeverPassedTheGateNeedsNoSeal`, `TestAJobThatPassesTheGateJustBeforeItsSuccessorNeedsItsSeal`. The simulator demanded a seal for every open job of an earlier term.
It now demands one for each that has passed the gate, and that no other sends an upload at all.
