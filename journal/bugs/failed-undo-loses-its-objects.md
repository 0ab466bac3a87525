# An undo that was asked for in time, and failed, lost its objects a minute later

**Found** by testers (models), once with denied listings and once with a small writer.

**How it showed.** The undo was refused. By the time that the policy was mended, or a writer had more memory, it was too late.

**Cause.** The watch of the bucket took a denial for no outage. And a failed attempt left only a minute, whatever had made it fail.

**Fix.** A denied listing stops the grace as any other failure does. But a watch can only guess at what an undo needs: a policy may deny one folder, and memory is no matter of the bucket. So the failure itself is now recorded. From level 6, a writer whose undo fails commits an extension of a day for its orders, unless the orders themselves are what is refused. The first form listed the causes that count, and missed a lost segment and a missing original. `history` shows it, and it ends with the undo. An order whose deadline has passed gets none.

An orphan that an undo lists for the first time used to count as lost once its grace had passed. It now does only once a collection has covered it, as with any other object.

**Two faults of the fix.** A tester (a model) found both. Without `--yes` the command ended at its failed plan, which is a dry run and gains nothing. That refusal now says so, and the command asks whether to try all the same (`TestADryRunTellsAFaultFromWrongOrders`, `TestAnUndoWhosePlanFailsForAFaultIsStillOffered`). And at level 5 the grace stops only with all of destructive time, so a denied listing stopped retention for a day, in silence. There a denial again counts as no outage, and failing reads count for an hour (`TestFailingListingsDoNotStopRetentionForLongAtLevel5`).

**Options that were dropped.** To keep the lease alive would work at level 5, but it dies with the very writer that must be restarted, and any other undo ends it. To extend at the start of each attempt would also cover the death of every writer, but then an undo that is called off would stop all erasure for a day.

**Cost.** After such a failure, all deletion waits for the undo, or for a day. At first nothing said so, as a tester (a model) noted. The refusal and each waiting delete now do (`TestAFailedUndoSaysThatDeletionWaits`). `status` raises `collection_late` after an hour of that. Where the writers may never list, each order puts deletion off by a day. Level 5 cannot record an extension.

That cost breaks the usual time of an erasure, so it is a known issue (`TestAFailedUndoHoldsUpNoDeletionInAnotherTable`, expected to fail). The live undo needs only the objects of its own tables. But tombstones are collected in the order of one queue,
and an erasure counts as done by its place in that queue. To let other tables pass needs a second queue, in the state machine. It was not tried.

On real processes with a grace of 10 s, an undo was denied the packs of its checkpoint, and the leader was killed. It brought back all 600 rows 170 s later, and deletion then went on.

**Test.** `TestListingsThatAreDeniedStopTheGrace`, `TestAnUndoCanBeMadeOnceALostSegmentIsPutBack`, `TestAnUndoThatTheBucketFailsCanBeMadeForADay` and `TestAnUndoThatIsRefusedForMemoryNeedNotBeRepeatedToKeepItsObjects`.

**The day was promised before it was archived.** A tester (a model) stopped the writer straight after the refusal, and made a plain restore. That forgot the day, and the dropped rows were deleted at the end of the ordinary grace.
The notice was worded from the replicated state, with no wait for the archive. It now waits, as the answer to any order does. If the archive does not take the entry in time, the refusal promises nothing, and says to run the undo again. So a failure can be answered up to 10 s later.
The notice also named the later of two orders that end together, and now names the earlier.
The tests are `TestTheDayThatAFailedUndoPromisesOutlastsARestore`, `TestAFailedUndoPromisesNoDayThatTheArchiveLacks` and `TestAFailedUndoOfTwoOrdersNamesTheEarlier`.

**Since.** Levels 4 and 5 are [no longer served](../levels.md#level-7-and-serving-one-old-level), so what is said here of serving them has gone, with its tests.
