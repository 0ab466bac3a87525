# Lost copies looked like a full link

**Found** by a developer (a model) for reads, and suspected by a tester (a model) for uploads. Both were shown in fake time. [The turns](copies-crowd-a-narrow-link.md) caused it.

**How it showed.** If 40 reads of one table and their first copies were lost, the next copies went 1.2 s apart, and the query timed out. While 100 uploads of one table hung, another table's lost upload got no copy in 6 s.

**Cause.** A copy that hung was taken as a sign of a full link, with no look at the link. And all uploads shared one lane.

**Fix.** A full link brings bytes all the time, and answers nothing quickly. So a read's copy needs no turn if no read has got a byte for 1.5 s, or if a later read was answered within 150 ms. Uploads have a lane for each folder, as reads do.

**Cost.** A store that hangs for all, or for one table, gets up to three more requests for each read. Further copies take turns as before.

**Tests.** `TestManyReadsWhoseCopiesAreLostTooAreSoonAnswered` and `TestAFolderWhoseUploadsHangLeavesTurnsForTheOthers` failed before. `TestReadsThatAllHangGetFewCopies` bounds the cost.
