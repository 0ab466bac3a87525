# The checker saw no reason for a seal

**Found** by a fixer (a model), when `TestRestartingAFollowerCostsNoTerm/1_of_5_down` of `e2e/faults` failed once on a loaded host.

**How it showed.** A rollup's key held a seal after its delete. The record had one upload of it and no fault of its sender, so the checker called the seal garbage.

**Cause.** The checker's evidence had a gap. A job's upload is sent again after 150 ms, and the first answer cancels the other request. The node cannot know how far that one got, so P3 has it [seal the key](second-copy-of-an-old-upload.md).
But the record held only the requests that reached the rig whole.

The failed upload was answered 193 ms after its job's gate, so its copy was due at most 43 ms before the answer. Another upload of that run took 206 ms, and its copy was recorded.
The cancelled request itself left no trace, so it is inferred. A connection that failed before the rig had read the request would look the same, and need the same seal.

**Fix.** The S3 client logs each request of an upload that ends with no known outcome, at the debug level. That is two layers below the decision to seal, so a wrong decision cannot vouch for itself.
`keelson chaos` runs its nodes at that level, and adds those lines to the record. A line explains a seal only if its node, key and size are the upload's. No allowance for time was added.

**Cost.** The logs of a chaos run now hold the lines of the Raft library too, about ten a second on a writer under a quarter of the load.

**Tests.** `TestASealForARequestThatTheBucketNeverSawIsNoGarbage` swallows one of each upload's two requests, and announces no fault. Under the old check it failed on 9 seals. Four new planted records must fail: one with no line, and those whose line is of another key, of another node, or of the seal itself.
A build that sealed every job's key failed the original test on 93 seals. The unchanged build passed it twice.

**Since removed.** [Nothing is sealed after a delete any more](../late-uploads.md), so the checker needs neither the log nor the allowance. The test now waits for the seal at the swallowed request's own key.
