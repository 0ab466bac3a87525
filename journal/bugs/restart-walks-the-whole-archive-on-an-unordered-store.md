# Writers walked the whole archive after a restart

**Found** by a tester (a model): `restart-walks-the-whole-archive-on-an-unordered-store`.

**How it showed.** No write was confirmed for over 60 s. It is now 1.2 s.

**Cause.** [The same](restore-stops-at-an-old-hole-on-an-unordered-store.md) first key.

**Fix.** A writer reads the whole listing, unless its first 500 segments count down without a gap.

**Cost.** None on a store that lists by key. To always list everything would cost 90 pages at a busy start.

**Test.** `TestTheEndIsFoundBehindAHoleInAnyOrderOfListing`.
