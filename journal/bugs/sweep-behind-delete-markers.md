# The sweep never got past a long run of delete markers

**Found** at e50b777 by a tester (a model): `sweep-behind-delete-markers`.

**How it showed.** A versioned bucket answered 35 empty pages, of a second each. No listing passed the 29th, so no orphan went and no delete was `erased`.

**Cause.** One call follows all empty pages, had 30 s for them, and dropped its place when that ran out.

**Fix.** `bucket.ListPatiently` goes on from the last empty page, for as long as each attempt gets further. Each such page is a sign of life, so the leader is not behind.

**Cost.** None.

**Test.** `TestAPatientListingGoesOnFromItsLastEmptyPage`.
