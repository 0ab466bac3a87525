# A delete was `erased` while a second upload of one id stayed

**Found** at e50b777 by a tester (a model): `erased-while-a-second-upload-of-one-id-stays`.

**How it showed.** A database uploaded a file under two keys with one id, and committed one. The other held the deleted rows for 23 s after `erased`.

**Cause.** The sweep knew dead files by id, so it passed over the twin during the file's grace, and vouched for the pass.

**Fix.** A file that only waits to be deleted is known by its key. One that is live, or that a backup keeps, is still known by its id, so an index beside it stays as long as it does.

**Cost.** None.

**What is left.** If a backup kept the file, its twin goes only with the first pass after that backup ends, and the delete is `erased` before.

**Test.** `TestASecondUploadOfAFilesIDGoesWithTheFile`.
