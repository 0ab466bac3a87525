# The API dropped a change's terms

**Found** at e50b777 by a tester (a model) of the clients: `not-after-through-a-client`.

**How it showed.** Through the Go client, or an embedded reader with a token, a change a minute past its `NotAfter` was saved, and so was one from a second origin.

**Cause.** `CommitRequest` had no such fields, and the conversion said nothing. A file's `Striping` and `AsOf` went the same way.

**Fix.** The messages carry them all. The third release refuses an unknown field in a `Commit` but ignores one inside a batch, so the client sends a change that has terms by itself.

**A fault of this fix,** found by a tester (a model): `client-with-terms-falls-behind`. Each such change took one of a node's four places for batches, so a bare
majority saved 235 of 4,500 that were offered at 300 a second. They now leave at once, beside the batches. `TestChangesWithTermsDoNotWaitForEachOther` shows it.

**Cost.** Such changes are not batched. A listing of striped files is about 20 bytes a file longer.

**Test.** `TestEveryFieldOfTheModelSurvivesTheAPI` fills the model by reflection, so it fails for the next field that is forgotten.
