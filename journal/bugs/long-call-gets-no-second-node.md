# A long call got no second node

Found by a tester (a model) of adoption.

**How it showed.** `keelson adopt` gave up within 0.1 s if its writer died over 30 s into the first page, with two sound writers among its URLs.

**Cause.** The 30 s for retries ran from the start of the call. Since an adoption reads every value, its first report can take minutes. Undos, audits and long queries with no deadline had the same fault.

**Fix.** They run from the first failure. `Commit` keeps its bound from the start, since its attempts are short. A call that fails everywhere now takes longer by its first attempt.

**Test.** `TestALongCallIsRetriedForTheWholeLimitAfterItsFirstFailure`.
