# A watch was told `stale` for ever, while a sound node said to list again

**Found** by a tester (a model).

**How it showed.** A program watched through two nodes. One was cut off, and the other had restarted, so it no longer reached back to the watcher's index. The client returned `stale`, which means to watch again from the same index. The program did, 44 times in 45 s, and saw none of ten files.

**Cause.** Of the refusals that are particular to a node, the last one won, and the order of the nodes never changed. A node that was silent hid the answer too, since a doubt outranked every refusal.

**Fix.** `out_of_range` outranks the trouble of other nodes. Only reads get it, so no outcome is in doubt. A silent node is still tried for 30 s, as it may have the changes, and no longer until the caller's deadline. A doubt is over once every node has refused since. The first fix missed that, and a watch across a restore stayed silent for 30 s.

**Cost.** A program may list again although an overloaded node could later have served its watch.

**Tests.** `TestAWatchIsToldToListAgainThoughAnotherNodeIsUnwell` and `TestAWatchEndsOnceEveryNodeHasSaidToListAgain`.
