# A table whose reads hung took the turns of all reads

**Found** by a tester (a model). The fix for [copies on a narrow link](copies-crowd-a-narrow-link.md) caused it. e50b777 sends no copies for queries at all.

**How it showed.** While three queries waited for a hung table, a query of a healthy one that lost one read took 20 s.

**Cause.** A node had one turn in 1.2 s, for whichever copy asked first. Hung reads ask without end.

**Fix.** The reads of each folder have a lane. Only a copy that finds its lane empty needs one of the node's turns, so a hung table holds one of those. The healthy query takes 0.2 s.

**Cost.** On a full link, each table that has a copy under way may send one more in 1.2 s.

**What was left.** [Lost copies within one table, and uploads](lost-copies-wait-for-turns.md).

**Test.** `TestAFolderWhoseReadsHangLeavesTurnsForTheOthers`.
