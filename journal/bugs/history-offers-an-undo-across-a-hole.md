# `history` offered an undo across a hole in the archive

**Found** by a tester (a model).

**How it showed.** The order had a deadline, and its undo was refused.

**Cause.** The offer went by the state, which knows nothing of the archive.

**Fix.** The first fix only listed the archive, and so found a missing segment and nothing else. Now the node also reads the segments, newest first, back to the checkpoint of the oldest order that is within its grace. That finds one which is damaged, or which resumes from a checkpoint. An undo is offered only if a checkpoint lies between the last gap and its order.

To read them all is much of an undo's work. So a node remembers each sound segment by its size and ETag, and reads it only once.

**Cost.** Two listings, and a GET for each segment that the node has yet to see. Under ingest that can be tens of thousands, so the first `history` after an old order can take up to half of its timeout. If that runs out, or a call gets no answer in 2 s, the offers that nothing has ruled out stand: to withhold a true offer is worse. Damage that leaves the ETag as it was is not seen in a segment that has been read before, and checkpoints are not read.
An offer that stands unchecked can be false, and the answer has no field to say so. That is a known issue (`TestNoUndoIsOfferedAcrossDamageThatTheSurveyHasYetToReach`, expected to fail).

**Test.** `TestNoUndoIsOfferedAcrossAGapInTheArchive`, `TestNoUndoIsOfferedAcrossADamagedSegment` and `TestASurveyThatRunsOutOfTimeIsCarriedOnByTheNext`.
