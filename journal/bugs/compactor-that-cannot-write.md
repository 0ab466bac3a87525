# A compactor that could not write looked healthy

**Found** by a tester (a model): `compactor-that-cannot-write`.

**How it showed.** With the reader's keys it merged nothing, and `status` exited with 0.

**Cause.** It waited for its probe to pass, and so never claimed a job that could fail. Its test of the bucket was only a read.

**Fix.** A compactor's test also offers a write that cannot land. The key is a probe's, since the shipped policy denies it `If-Match` on any other. A denial of the data alone fails a merge, which is named already.

**Cost.** One more request every 3 s from each compactor.

**Test.** `TestACompactorThatCannotWriteIsReported`.
