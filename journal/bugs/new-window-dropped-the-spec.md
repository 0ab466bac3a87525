# A new window dropped a rollup's spec and its start

**Found** by a tester (a model): `new-window-drops-a-rollups-spec`. The fixer found the start by reading.

**How it showed.** `logins` counted searches too, and was called whole.

**Cause.** Only an order with the same window took over what it did not name.

**Fix.** An order with another window does so too.

**Cost.** To be rid of a spec or a start, drop the rollup.

**Test.** `TestANewWindowKeepsARollupsSpecAndStart`.
