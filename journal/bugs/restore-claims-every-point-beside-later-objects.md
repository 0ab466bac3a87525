# A restore claimed every point beside objects that said otherwise

**Found** by a model, while it fixed [the loss of a witnessed segment](restore-without-the-last-segment-says-it-has-everything.md).

**How it showed.** The bucket lost the archive's newest segment before any witness had named it. The restore lacked that segment's points, and said that it had every one.

**Cause.** The usual restore listed the bucket, and ignored each object that its state did not know.

**Fix.** It names the objects that a later commit could have registered, apart from the outputs of open jobs. It says "every point" only if there are none. A point is uploaded before it is committed, so that is evidence.

**What cannot be fixed.** Take a write whose object is uploaded. In one history every writer dies before the segment is written, and the write is never confirmed. In the other the segment is written,
the write is confirmed, every writer dies, and the bucket loses the segment. The two buckets have the same bytes, so a restore does the same in both.

| Option | Verdict |
|---|---|
| Refuse, or doubt every rollup | The first history is every crash under load. The design demands that its restore works and leaves the rollups whole. |
| Take the objects back | It would bring back writes that were refused, and rows that a lost delete took. |
| Let each answer wait for a second object | It adds a write to every answer, and a store that loses its last second loses both. |
| **Name the objects, and claim nothing** | Chosen. |

To doubt the rollups was built later, and makes the test below pass. But `TestEveryConfirmedPointIsBackAfterEveryDiskIsLostUnderLoad` then fails when its kill falls among uploads, as in one of four runs with other moments: 50 objects were
left, and its rollups never became whole. To doubt only those objects' windows would fail it too, since they are the windows under load. That trades a promise in an ordinary disaster for one on a store that has lost a confirmed object, so it was taken out.
The others were ruled out by argument.

An order leaves no data object. So a delete or a drop now puts a copy of itself under `_keelson/orders/` between its segment and its answer, at the cost of one write. A copy beyond the archive's end proves a loss.
The restore then refuses, and with `--to` repeats the delete (`TestADeleteOutlivesTheLossOfASegmentThatNoWitnessHasSeen`). Every other order and each undo now leaves such a copy too, so a lost policy is noticed as well (`TestAPolicyThatIsArchivedLeavesAReceiptToo`).

**Cost.** After a crash under load, the restore prints the longer text and `everyPoint` is false. `lossless` still says only that nothing in the archive is given up.

**Tests.** `TestARestoreNoticesTheLossOfASegmentThatNoWitnessHasSeen` and `TestTheOutputsOfJobsCastNoDoubtOnTheArchivesEnd`. What stays is shown by `TestNoRollupIsWholeWithoutThePointsOfASegmentThatNoWitnessHasSeen`, which is expected to fail.
