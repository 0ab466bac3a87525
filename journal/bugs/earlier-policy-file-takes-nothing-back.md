# The earlier policy file took no mistake back

**Found** by a tester (a model): `earlier-policy-file-does-not-take-a-mistake-back`.

**How it showed.** After over 1,024 changes, `policy apply` advised applying the earlier file. That exited 0, and 0 of 20 tables got their rows back.

**Cause.** An export lists no table that has no policy, and a table that a file does not list stays as it is. The advice had never been run.

**Fix.** The special case is gone. The command prints `keelson undo` for any number of changes, in batches of 1,024 with the newest first.

**Test.** `TestAnApplyOfAnySizeOffersToUndoItAllNewestFirst`.
