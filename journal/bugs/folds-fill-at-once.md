# Folds that filled at once took every writer past its memory

**Found** by two testers (models), as `folds-of-many-tables-kill-every-writer` and `restarted-writer-folds-every-window-at-once`. Sixty plain tables took writers of 1 GiB to 4.5 GiB. A writer that had kept within 512 MiB passed it at each restart.

**Cause.** Each fold is offered all that the more urgent ones leave, and its size was known only after a call. Within a call, `Add` reserved a guess of 16 times its files, where dense files grow over 100 times, and `Update` and `Finish` reserved nothing.

**Fix.** A tally asks the budget as it grows, for its doubts and repairs too, and sheds stripes when that refuses. It takes what is free in the folds' part, and then borrows from the rollups'. Every read that no job waits for takes its turn for memory. A fold that has grown has the memory shared out again at once. Sums that an undo restarts are now closed, and a fold's failure is logged.

**Rejected on paper.** Limits that add up to the part need each fold's size beforehand. A ceiling with no loan would have the most urgent fold shed, since landed folds fill the part until they are told to give way.

**Cost.** One call can gain only what is free, so a large cold fold may take several. The writers of the first case now peak at 925 to 948 MiB, and that of the second at 485.

**Tests.** `TestAFoldGrowsNoFurtherThanTheBudgetWhateverItsLimit` and `TestAColdFoldWaitsForMemoryBeforeItReads`.
