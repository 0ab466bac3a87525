# Below level 4, a write that outlasts the grace can rank below an earlier one

**Found** by `TestManyRestores`, at seed 42,003,027. It is open.

**How it showed.** With a grace of 1 s, a correction took 1.9 s and was on its way at the newest checkpoint. After `take-back` the older value won. The object was named only as perhaps not saved.

**Cause.** Such an object ranks just below the files with later ids, so that it undoes nothing if it was never saved. Once the grace has passed those may be forgotten, and it then ranks just after the source.

**What failed.** Ranking it no lower than the start of its own epoch put one point right, and left another under an older write of that epoch. It was taken out again.

**Possible, and not built.** A writer could mark a slow write with its index, as it does [one that follows a delete](take-back-deletes-a-later-write.md).

**Test.** `TestBelowLevel4AWriteThatOutlastsTheGraceKeepsItsRank` is expected to fail.
