# `history` offered an undo across a hole in the archive

**Found** by a tester (a model).

**How it showed.** The order had a deadline, and its undo was refused.

**Cause.** The offer went by the state, which knows nothing of the archive.

**Fix, in part.** While any order is within its grace, `history` lists the archive, and offers no undo from before a missing segment. A damaged segment, or one that resumes from a checkpoint, shows only when it is read. To read all of a grace's segments is most of an undo's work, which `undo --dry-run` does.

**Cost.** One listing, and up to 2 s if the bucket does not answer. The offers then stand.

**Test.** `TestNoUndoIsOfferedAcrossAGapInTheArchive`.
