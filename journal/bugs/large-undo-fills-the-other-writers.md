# A large undo filled the other writers

**Found** by a tester (a model), once. It is open.

**How it showed.** Three writers of 3,200 MiB held 10 million files. A table of 3 million was dropped, and the undo was made on one writer that had been given more. Around its switch, the cluster refused the writes of every table for up to 91 s, since the catalog filled the writers' memory.

**Likely cause.** Every writer holds each file that returns twice, as a record and as a tombstone, and its log holds the entries that staged them. A revoked tombstone stays until a collection passes it. The refusals ended while the tombstones were still there, so those are only a part of it. Nobody has weighed the parts.

**Why it is not fixed.** The tombstones are needed until the switch, since the undo may be given up, so nothing after the switch lowers the peak. To blank them afterwards would shorten it. But they are numbered and stored in chunks, and a reader is sent the whole queue again whenever a record in it changes, so that needs a new kind of patch. To refuse such an undo for the other writers' sake would put its rows at risk, to spare writes that can be repeated.

**Test.** `TestAnUndoFreesTheTombstonesOfTheFilesThatReturn` is expected to fail. It shows that the tombstones stay, and not the refusals.
