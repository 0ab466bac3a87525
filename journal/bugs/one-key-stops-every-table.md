# One key that could not be sealed stopped every table

**Found** by a tester (a model): `one-key-that-cannot-be-sealed-stops-every-table`.

**How it showed.** The leader died during an upload, and the bucket then denied that key to every writer. No table got a rollup or a retention for as long as the denial lasted.

**Cause.** No term entered the head before every older key was sealed, and no job lands without the head.

**Fix.** From level 8, a seal that the bucket has refused for 10 s no longer holds the takeover. The old job stays open, which already keeps it from landing, keeps its key from the sweep, and holds back `erased`. Its window waits, and the seal is tried every second.

A later term in the head used to prove that a job was sealed or shut out, so the next leader would have closed it. Now it proves only that somebody went past, and the next leader owes the seal too. That needs no new field of the head. The last release still draws the old conclusion, which is why the fix waits for level 8.

**Cost.** The bucket may store an old term's upload at such a key, if it does not deny the old leader too. That object is never listed, and is deleted like any orphan. The simulator's check leaves out exactly the keys whose seals were denied for that long.

**What its tester found.** A cleared rollup with no files is forgotten, so a later delete did not wait for its open job, and was called erased beside the old upload. The rules of the state are frozen, and the clearing may come before anybody knows that a seal is owed. So the sweep, which vouches for every erasure, now waits while such a job is open.

**What stays.** A seal that hangs, is throttled or gets a 500 still holds every table. Those are what a store does for a while to any key, and the old leader's next request may well get through, so going on would give the promise up in ordinary outages.

**Tests.** `TestAKeyThatNobodyCanSealHoldsUpOnlyItsOwnWindow`, `TestARefusedSealStaysOwedInLaterTerms`, `TestAnUploadToAKeyWhoseSealIsOwedNeverLandsAndHoldsUpItsErasure`, `TestOnlyARefusalLetsATermPastAKeyWithNoSeal`, and the simulator's `TestAKeyThatNoSuccessorMaySealStopsNoOtherWork`.
