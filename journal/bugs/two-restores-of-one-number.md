# A refreshed copy resumed the log of its earlier restore

Found by a tester (a model) of the operator's tools: `staging-refreshed-from-a-new-copy`.

**How it showed.** A second cluster on a copy was refreshed: copy again, restore, start. The writers kept their directories, answered `linearizable`
queries from the earlier restore's state (10 points of 30), and then halted.

**Cause.** Both restores began epoch 2 of the same cluster, at the same index and term. A directory was compared with the claim by id and epoch only.

**Fix.** The claim names the seed of its epoch, whose key is random. A directory records it, and is set aside when the claim names another.
A directory that an older build made has no seed, and is compared as before.

**Test.** `TestADirectoryOfAnEarlierRestoreOfTheSameNumberIsSetAside`.
