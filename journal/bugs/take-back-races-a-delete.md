# A delete that came during take-back missed its rows

**Found** at e50b777 by a tester (a model): `take-back-races-a-delete`.

**How it showed.** 5 of 40 erased points were back for good, and the delete was called `removed`.

**Cause.** The deletes were read once for eight objects, and each copy was committed as a new file, above any delete in between.

**Fix.** From level 4 the commit names the index as of which the copy was made, and the log holds it to that. Below, the deletes are read again before and after the commit, and a copy that missed one is replaced.

**A second fix.** Below level 4, a node that died between such a commit and its replacement left the rows. No entry of these levels makes an added file depend on the deletes, so the leader now holds the condition.
The index travels beside the command, and the leader refuses it if a delete or a drop has entered its log since, or if its term began since.

**Weighed.** Swapping the copy for an empty file would make the log check it, but no such file can be written. A lease that deletes wait for does not hold back one that is already on its way. An index inside the command would reach
the log of a released leader, which cannot read it.

**What is left.** A released program that leads, or passes the commit on, drops the condition. The check afterwards remains for that, and fails aloud if its node dies.

**Cost.** One more read of the log for each object, or two below level 4. There an election, or [a delete that may take their rows](take-back-yields-to-unrelated-deletes.md), makes the copies that are under way start again, eight times at most.

**Test.** `TestADeleteThatOvertakesACopyWins`, `TestAChangeAsOfAnIndexFollowsNoLaterDelete`, `TestBelowLevel4ADeleteThatRacesTakeBackOutlivesItsNode`, `TestManyRestores`.
