# A write that only removed files was confirmed and not saved

**Found** by a tester (a model): `write-that-only-removes-is-confirmed-and-not-saved`.

**How it showed.** `Write.Commit` returned nil, and the files stayed.

**Cause.** A change that added nothing was taken to mean that no row was left.

**Fix.** A change that removes files is refused as invalid. One with only schemas still means that no row is left, since they describe the added files.

**Cost.** None.

**Test.** `TestAWriteThatOnlyRemovesIsRefused`.
