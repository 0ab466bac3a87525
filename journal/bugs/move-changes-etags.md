# A move of the bucket made adopted files unreadable

**Found** at 13e2537 by a tester (a model): `move-changes-the-etags-of-adopted-files`, `audit-misses-a-lost-version-of-an-original`.

**How it showed.** After `aws s3 sync` every query failed, and `audit` advised `drop-file`. If only the version id was gone, `audit` found nothing.

**Cause.** An alias knows its bytes by an ETag and a version id, which belong to one upload. A listing has no version ids.

**Fix.** An audit or a restore compares the bytes, and leaves a note that reads and deletes follow; see [the design](../checked-adoption.md). It asks for each original that has a version id, and names those that are archived. It advises no `drop-file` for an object of the right size, and that command refuses while a handed-over key holds anything.

**Cost.** An audit makes one request for each original with a version id, and reads each copy once.

**Test.** `TestACopyOfAnOriginalIsReadAndDeletedOnlyIfItHasTheAdoptedBytes`, `TestAnInventoryRecognizesTheCopyOfAnOriginalAndNothingElse`, `TestAnInventoryNamesAnArchivedOriginalAndGoesOn`.

**Still open.** The last release kept no digest. If the ETag of a file that it adopted is none either, nothing shows that a copy has the same bytes.
