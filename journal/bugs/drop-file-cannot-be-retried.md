# drop-file could not be retried with its id

**Found** at e50b777 by a tester (a model), as a lead.

**How it showed.** The retry failed with "lists no file", so an unknown outcome stayed unknown.

**Cause.** The request is made from the listing, which the first attempt had changed.

**Fix.** With `--id`, a file that is no longer listed is looked for in the history, and the drop's index is the answer.

**Cost.** None.

**Tests.** `TestRunbookDropAFileWhoseObjectIsLost`.
