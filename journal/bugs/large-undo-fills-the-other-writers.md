# A large undo filled the other writers

**Found** by a tester (a model). The refusals that it saw are fixed. A much larger undo can still cause them.

**How it showed.** Three writers of 3,200 MiB held 10 million files. A table of 3 million was dropped, and the undo was made on one writer that had been given more. Around its switch, the cluster refused the writes of every table for up to 91 s, since the catalog filled the writers' memory.

**Cause.** A heap profile, taken near the end of an undo of 4 million files, weighed the parts. Such a writer is full at 2,100 MiB.

| Part | MiB |
|---|---|
| The files, with a tenth of them yet to return | 1,281 |
| The tombstones of those that return | 319 |
| The log, which the staging had stretched to four times its length | 240 |
| The history of changes, which follows the log | 156 |

So the writer refused its clients while it kept about 300 MiB only because those entries were recent. Two faults then made the refusal last. The history was trimmed only when a file changed, which the refusal prevented.
And the heap is measured only by a collection, which a writer that refuses everything seldom needs.

**Fix.** A writer that is within 320 MiB of full, or less on a small heap, stretches its log only for a live peer, a learner or the archive. The history shrinks as soon as the log does. A node that is short of memory measures its heap again after 2 s.
None of it is in the state machine, so it holds at every level, and no tombstone is treated differently.

The tester's script was run at half its size, with 5 million files, a drop of 2 million and a writer of 1,600 MiB, once on each build. Before the fix it refused 124 writes, from the switch until the script ended 65 s later. After the fix it refused none, and the writer held at most 997 MiB of the 1,050 at which it is full.
The whole size was run only before the fix, and was refused as the tester saw.

**Cost.** A node that returns to such a writer after a short absence must load the catalog sooner. A node that is short of memory collects garbage at least every 2 s.

**What is left.** Every writer still holds each file that returns twice, as a record and as a tombstone, until a collection passes the tombstone. So an undo of most of the catalog can still fill it, and so can a smaller one while a reader lags.
The tombstones are needed until the switch, since the undo may be given up, so nothing after the switch lowers the peak. To blank them afterwards would shorten it. But they are numbered and stored in chunks, and a reader is sent the whole queue again whenever a record in it changes, so that needs a new kind of patch. It was not built.
To refuse such an undo for the other writers' sake would put its rows at risk, to spare writes that can be repeated.

**Test.** `TestATightWriterStretchesItsTailOnlyForThoseWhoNeedIt`, `TestANodeIsTightBeforeItIsCramped`, `TestTheHistoryShrinksWithTheLogThoughNoFileChanges` and `TestAnIdleNodeNoticesThatItsMemoryHasBeenFreed`.
`TestAnUndoFreesTheTombstonesOfTheFilesThatReturn` is still expected to fail. It shows that the tombstones stay, and not the refusals.
