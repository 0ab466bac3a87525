# A restore started from the checkpoint of rolled-back disks

**Found** by a tester (a model): `restore-starts-from-a-rolled-back-checkpoint`.

**How it showed.** It gave 1 of 100 archived points, and claimed all.

**Cause.** Old disks wrote a checkpoint before they halted. Its index was past the archive's end, so nothing was replayed.

**Fix.** A checkpoint whose record of terms contradicts the archive's last entry is passed over.

**Cost.** None.

**Test.** `TestNoStateOfRolledBackDisksPassesForTheArchives`.
