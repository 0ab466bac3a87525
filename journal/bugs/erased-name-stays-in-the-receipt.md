# An erased name stayed in the delete's receipt

**Found** by a tester (a model), and admitted by the manual: `erased-name-stays-in-the-receipt`.

**How it showed.** After the nodes had replaced an erased tag's value by its hash, one object under `_keelson/orders/` still had it, for good. So did the report of each restore that had repeated the delete.

**Cause.** Only the state was hashed.

**Fix.** Before the leader [settles](erased-rows-stay-in-old-versions.md) a delete, it rewrites its receipt, those of undone deletes with the same value, and the reports that name it. A hash finds the same rows, so a restore loses nothing. Deletes that an earlier release has hashed are settled after the finish.

**Cost.** One read and one write of the bucket for each erased delete with tags.

**Left.** A spec is never hashed, since only its text says which rows it picks.

**Test.** `TestNoReceiptOrReportKeepsAnErasedName`.
