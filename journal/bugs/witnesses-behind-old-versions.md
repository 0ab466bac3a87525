# A slow listing kept a bare majority from saving

**Found** at e50b777 by a tester (a model): `witnesses-behind-old-versions`.

**How it showed.** Where the witnesses took 25 s to list, a restarted writer of a bare majority was never cleared. Its `/readyz` said that the cluster must be restored.

**Cause.** Every request was cut after 20 s with no answer, below the 30 s that a listing was said to have.

**Fix.** Each page of a listing has a minute, and a run of empty pages has no limit while it moves on. A writer that has yet to read the bucket says that, and
blames no disk. Resting on the witnesses that the roster names would be quicker, but an old disk has an old roster, and the others' witnesses are the evidence against it.

**Cost.** A lost listing that nothing hedges costs 60 s, not 20. The restart still waits for the listing: 25 s here.

**Tests.** `TestAListingMayTakeLongerThanAnyOtherAnswer`, `TestTheWaitForAListingGrows`.
