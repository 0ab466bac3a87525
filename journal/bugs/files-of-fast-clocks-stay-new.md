# Files that fast clocks had dated were neither merged nor trimmed

**Found** by a tester (a model), in the code. The tests below then showed it.

**How it showed.** After the writers' clocks had been put right, a slot with one of their files was not merged, and a wide file kept its expired rows, until that date came.

**Cause.** Both wait for a file that is new by its id, and one that is dated ahead was newer than any.

**Fix.** Both go by the distance from the present, in either direction.

**Cost.** While ids are ahead of clocks that were set back, a slot may be merged before it is quiet, and so once more.

**Tests.** `TestPickMerge`, `TestAWideFileThatFastClocksDatedIsTrimmed`.
