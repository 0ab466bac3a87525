# A delete that came during take-back missed its rows

**Found** at e50b777 by a tester (a model): `take-back-races-a-delete`.

**How it showed.** 5 of 40 erased points were back for good, and the delete was called `removed`.

**Cause.** The deletes were read once for eight objects, and each copy was committed as a new file, above any delete in between.

**Fix.** From level 4 the commit names the index as of which the copy was made, and the log holds it to that. Below, the deletes are read again before and after the commit, and a copy that missed one is replaced.

**What is left.** Below level 4, a node that dies between such a commit and its replacement leaves the rows. The command then fails, and the delete must be repeated.
No entry of these levels makes an added file depend on the deletes. Only a removal does, and an empty file to swap the copy for cannot be written. Nor can the delete be repeated without asking, as a merge may have joined the copy with later rows.

**Possible, and not built.** A leader of this build could refuse the commit before it enters the log, if a delete has entered since the copy was made. A leader of a released program would not.
A copy's id could also name its object, so that the next run finds and replaces it. That helps only if no merge comes first.

**Cost.** One more read of the log for each object, or two below level 4.

**Test.** `TestADeleteThatOvertakesACopyWins`, `TestManyRestores`.
