# A slow write ranked below all others under a short grace

**Found** by `TestManyRestores`, at seed 7401400.

**How it showed.** At level 3, with a grace of 1 s, a correction took 1.9 s to upload, and a checkpoint came meanwhile. After `take-back` the old value won. The object was named as in doubt.

**Cause.** Such an object must rank below every later file. Once it is older than the grace, one of those may have been forgotten, so it got the lowest rank.

**Fix.** What is left of a forgotten file is in a merge, whose id is later still. So if the folder has no later file at all, the object ranks above the checkpoint, as it does under a long grace.

**What is left.** Below level 4, with a later file and a grace that is shorter than the write took, it still ranks lowest, and is named.

**Cost.** None.

**Test.** `TestKnownRestores`.
