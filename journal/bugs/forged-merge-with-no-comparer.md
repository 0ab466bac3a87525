# A compactor could forge values unless the executor was a `Comparer`

**Found** by its authors, as what [the comparison of merges](forged-merge.md) left open.

**How it showed.** In a custom format, a compactor that added 100 to a value landed its merge. The writer compared only rows and spans.

**Cause.** Keelson sees only bytes there, and two honest copies may differ in them: by a time stamp, a list of their sources, or the order of rows. To refuse such copies would stop the merges of programs that follow the documents.
The wrong guess was that a writer has only the choice of taking or refusing.

**Fix.** A writer takes a compactor's outputs only if its own rewrite of the inputs gives the same bytes and the same description. If the rows or spans differ, it refuses them as before, so that `status` names the compactor.
Otherwise it closes the claim, opens one of its own, and makes the merge. That needs no new entry, so it holds at every level and for compactors of every release.

**Cost.** A format that always gives the same bytes costs the writer one rewrite, in place of two. Any other costs it three and an upload, and the compactor's upload is thrown away. `Compare` avoids that.

**Still open** (`TestWritersThatOwnNoneOfAMergeLetNoForgedValueLand`). Writers that own none of the inputs can neither check the merge nor make it. The documents let such a program merge, so its compactors are trusted.

**Tests.** `TestAnExecutorThatCannotCompareLetsNoForgedValueLand`, `TestAWriterMakesOnlyTheMergesThatItCannotCheck`.

**Later.** From level 5 a merge that no writer can read is refused, unless an administrator trusts the table's compactors. A writer that cannot read a claim's files asks its peers,
and if none can it refuses the claim and notes the table in the log, so that every node's status names it. The landing is checked too, since a claim names only a span.
A note in the refusing writer's memory would have shown on that writer alone. `TestWritersThatOwnNoneOfAMergeLetNoForgedValueLand` now passes.
