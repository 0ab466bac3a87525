# The status page froze, and kept selected text that was no longer true

**Found** at e50b777 by a tester (a model), in Chromium.

**How it showed.** With 500 rows it froze for seconds at each refresh. Under a selection it showed a dead leader and "All is well".

**Cause.** It left selected text alone, and asked for the selection at each changed node, which forced a layout each time.

**Fix.** The rule is gone. Text that has not changed is not touched, so it stays selected. The old test demanded that changing text stay as it was selected; it now demands that of text which stays true.

**Cost.** A selection ends when its text changes.

**Tests.** `TestARefreshOfThePageTakesFewLayoutsHoweverManyRowsChange`, `TestSelectedTextOnThePageStaysTrue`.
