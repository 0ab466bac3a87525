# A restored catalog listed objects that were gone

**Found** at e50b777 by a tester (a model): `restore-before-a-late-delete`. The journal had admitted it.

**How it showed.** The table's queries failed, even after taking back, and the report named no file.

**Cause.** The bucket carried out the old leader's DELETE after the restore had listed it. Nothing fences a DELETE.

**Fix.** Unless the backup is still held, the report lists the files that the lost history had condemned, or may have. Taking back asks for each again at its end, and drops and names those that are gone.

**Weighed.** To delete those objects during the restore would settle it at once, and destroy rows that the operator may be restoring for.

**What is left.** A DELETE that comes later still needs `take-back` once more, or `audit` and `drop-file`.

**Cost.** None.

**Test.** `TestAFileWhoseObjectIsDeletedAfterTheRestoreIsDropped`.
