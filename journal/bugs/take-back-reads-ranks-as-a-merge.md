# Take-back passed over an embedded database's writes if their rows carried ranks

**Found** by a tester (a model), who wrote a small database to the comments of `model`. The third release takes these rows back, so a later fix caused it.

**How it showed.** 20 writes were confirmed after the newest checkpoint. After the restore, `take-back` added none, named none and exited with 0, and `release-sweep` did not ask.

**Cause.** `Describer` asked whether an object's rows carry their own ranks, and take-back read the answer as "this is a merge". That holds only in our own format. A merge is passed over while its inputs are there, and these objects had no inputs.

**Fix.** The guess is deleted. An executor that can tell a merge says so through `model.MergeDescriber`, and the engine's convention now lives in the engine. Every object of any other executor counts as a write, as in the third release.

**Weighed.** Rewording the comment would have left the loss one misreading away.

**A wrong guess.** I took it that a merge may always count as a write, since its id is older than its claim. The same tester showed the exception, with a `Describe` of the third release, which sets no rank.
If the newest checkpoint has the merge's open claim and a later delete, its output ranked after that checkpoint, and 10 erased rows of 20 returned. The log knows that a job reserved that key, so the report now says it, whatever the executor can tell.

**Test.** `TestAWriteWhoseRowsCarryRanksIsTakenBack`, `TestTheOutputOfAnOpenJobIsNoWriteWhateverItsExecutorSays`.
