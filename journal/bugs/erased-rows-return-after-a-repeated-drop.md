# An adoption brought erased rows back after a restore had repeated a drop

**Found** by a tester (a model).

**How it showed.** A table was adopted, dropped and adopted again, and a series was deleted. A restore went back to before the drop. The same `adopt` then exited with 0, and all 50 erased rows were back.

**Cause.** An original answers only for the deletes up to its table's next drop. The restore repeats the drop and the delete under new indexes, so the drop seemed to follow the second adoption.
The restore also forgot that adoption if the backup had the same original live, though the repeated drop takes that file first. That matters where the two adoptions read other times.

**Fix.** A drop ends nothing before the end of the last restore that left its history. A file whose rows are all hidden no longer counts as live.

**Cost.** After such a restore, a dropped table's original is also refused for a matching delete that came after the drop and never met it. The refusal says how to go on.

**Test.** `TestNoErasedRowReturnsOnceARestoreHasRepeatedADropAndADelete`. Its third case needs the second part of the fix.
