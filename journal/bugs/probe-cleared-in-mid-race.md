# A probe that is cleared away in mid-race condemns a sound store

Seed 20266 of the simulator's restores, one of 400 new ones, had a writer exit because two overlapping creations of a key had both succeeded. The store was sound.

**Cause.** One racer was held up for 5 s. Meanwhile another node's probe took the first probe's objects for an hour old, by the store's clock, and deleted them. The late racer then rightly created the key again.

**Fix.** A race's verdict stands only if the probe's first object, which is deleted in the same batch, is still there. Otherwise the probe is repeated. A batch is not atomic, so this narrows the case to the moments of that one request.

**Test.** `TestARaceThatAnotherProbeClearsAwayIsNoVerdict`.
