# An erased original was adopted again

**Found** by two testers (models): `erased-original-is-adopted-again`, and `scrubbed-original-undoes-a-correction`.

**How it showed.** The operator deleted a kept original, as `job deletes` asked, and a sync job put a file back at its key. After a drop, or with another name for the tag's column, 60 of 60 erased rows returned. A file that had been scrubbed of the erased rows was adopted, and put a corrected 1001 back to 1.

**Cause.** The key counted as free, and adoption guessed from the new file's tags whether it had erased rows. A drop was not remembered at all. The guess took a missing tag for proof, and knew nothing of corrections.

**Fix.** The key of an original that was deleted for an erasure, or for a drop, takes no upload again. Where the guess is still needed, after a drop whose originals stay, a tag that the file lacks rules no row out.

**Cost.** A scrubbed file is refused in each run until it is moved. A folder that uses its keys again after a drop needs new keys.

**Changed tests.** One row of `TestOnlyItsTagsShowThatAnOriginalLacksErasedRows` now demands the refusal. `TestAnOriginalThatNoDeleteHasMetIsForgottenOnceItIsGone` lets the original expire, where it dropped it. `TestAnErasedOriginalThatIsUploadedAgainBringsNoRowBack` demands the refusal of the scrubbed file too, and then adopts it under another key, as that advises.

**Test.** `TestNoUploadTakesTheKeyOfAnErasedOriginal`.
