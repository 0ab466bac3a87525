# A restore took an old hole for the end of the archive

**Found** by a tester (a model): `restore-stops-at-an-old-hole-on-an-unordered-store`.

**How it showed.** On a store that lists backwards it gave 50 of 100 points, and claimed all.

**Cause.** It took the first key that was listed for the newest, and read on to the first absent one.

**Fix.** A restore takes the highest number of the whole listing.

**Cost.** One more listing of the chain.

**Test.** `TestTheEndIsFoundBehindAHoleInAnyOrderOfListing`.
