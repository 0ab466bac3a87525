# A commit read its caller's memory after it had returned

Found by a tester (a model) of the Go client. Release 13e2537 has it too.

**How it showed.** A loop reused one buffer for `Meta`, and every tenth context was cancelled. 50 of 500 files were saved with the next file's meta. A loop that reused its map of `Origins` died of a concurrent map write.

**Cause.** `api.CommitRequestOf` shares slices and maps with the change. An attempt is encoded on another goroutine, which can outlive the call: after a cancellation, or as the slower of two copies. The callback that learns which tables wait for the archive read the caller's files as late.

**Fix.** `Client.Commit` clones the request, and all later work sees only the clone. It costs one copy of each change. `Node.Commit`, the relay and the generated clients encode before they return.

**Test.** `TestAChangeMayBeReusedOnceItsCommitHasReturned`.
