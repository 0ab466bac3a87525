# A sender learned of a rollup outside its scope

**Found** by a tester, with the case `sender-learns-of-a-rollup-outside-its-scope`. A line for a rollup whose name matched the scope, and whose raw table did not, was refused with `holds rollups`.

**Cause.** The door went by the rollup's own name, where a scope goes by its raw table.

**Fix.** It goes by the raw table, and gives the refusal of anything else outside the scope. That the name is taken cannot be hidden, since the line cannot be saved.

**Cost.** None.

**Test.** `TestARollupOfAnotherTableIsOutsideAScopeWhateverItsName`.
