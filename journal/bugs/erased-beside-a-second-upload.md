# A delete was `erased` while a second upload of one id stayed

**Found** at e50b777 by a tester (a model): `erased-while-a-second-upload-of-one-id-stays`.

**How it showed.** A database uploaded a file under two keys with one id, and committed one. The other held the deleted rows for 23 s after `erased`.

**Cause.** The sweep knew dead files by id, so it passed over the twin during the file's grace, and vouched for the pass.

**Fix.** A dead file is known by its key, so the twin is an orphan. One beside a file that is live, or that a backup keeps, stays, since it may be that file's index.
My first fix stopped there, and left the same fault at the end of a backup. A pass that spares such a twin now vouches only for the time before the held files left the catalog.

**Cost.** With such twins, a delete that waits for a backup then waits for a pass and a grace.

**Tests.** `TestASecondUploadOfAFilesIDGoesWithTheFile`, `TestASecondUploadOfAHeldFilesIDStaysWithItAndGoesBeforeTheErasure`.
