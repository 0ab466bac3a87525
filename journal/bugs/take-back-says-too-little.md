# A repeat and a dry run of take-back said too little

**Found** by a tester (a model), as leads.

**How it showed.** A second run named none of the first one's doubts, and a run that is interrupted prints none. `--dry-run` left no object where the real run left some.

**Cause.** The progress in the bucket kept only a mark for each object. A dry run commits nothing, so it met none of the log's refusals of a rollup's windows.

**Fix.** The progress keeps the doubts. A dry run asks the state for those refusals. With that refusal aside, a dry run before each `take-back` of 1,450 random histories named all that was then left.

**Cost.** The progress is larger by its doubts.

**Test.** `TestTakingBackAgainNamesTheSameDoubts`, `TestADryRunNamesTheWindowsThatTheLogWouldRefuse`.
