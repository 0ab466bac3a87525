# A restore took a rolled-back survivor

**Found** by a tester (a model): `restore-takes-a-rolled-back-survivor`.

**How it showed.** Ten files whose removal was archived were live again.

**Cause.** The survivor's history was judged by its files and orders, and a lost removal shows in neither.

**Fix.** It gets [the same test of terms](restore-starts-from-a-rolled-back-checkpoint.md). The other tests stay for level 4, which has no archive.

**Cost.** None.

**Test.** `TestNoStateOfRolledBackDisksPassesForTheArchives`.
