# After a move, `adopt` advised adopting merged originals again

**Found** by a tester (a model): `move-advises-adopting-merged-originals-again`. Release 13e2537 has it too.

**How it showed.** Each handed-over original that had been merged was refused with "upload it under another key". To do so brought erased rows back, and undid corrections.

**Cause.** The adopted bytes counted as a new upload if the object's time was later than the adoption, as that of a copy is.

**Fix.** That guess is gone, and only the content decides. The advice for other bytes now holds only "if its rows are new".

**Cost.** A run with `--delete-originals` counts the same bytes as adopted before if they are put back, where it refused them.

**Test.** `TestACopyOfAMergedOriginalWasAdoptedBefore`.
