# The index that the restore of a copy offered lacked objects too

**Found** by a tester (a model): `restore-of-a-copy-names-an-index-that-is-not-whole`.

**How it showed.** The offered `--to` gave 0 of 1,000 points.

**Cause.** It was the index before the missing files. The files that those had replaced were missing too, and any `--to` was taken as consent to leave files out.

**Fix.** The restore goes back until a state lacks nothing, also where the archive is broken. On a copy only the last index, or a backup, may leave files out.

**Cost.** One replay for each step back, in a restore that refuses.

**Test.** `TestTheIndexThatACopyOffersHasAllOfItsObjects`.
