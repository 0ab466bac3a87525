# Going back eases too few retentions

**Who found it.** A tester of orders.

**How it showed.** After `restore --from`, a retention took rows in the first seconds that the old cluster had kept, or had counted. That happened if a rollup had later been dropped and set again, or had been given an integral, or if a longer retention had been undone.

**The cause.** A later rollup was compared with the restored one by its name alone, and before the drops were repeated. Undone orders were forgotten before the retentions were eased.

**The fix.** A retention is paused for a rollup that is dropped later and stands again, that has another window or other details, or that was made and then cleared.
Its longest setting now includes those that were undone, and those that an undo has put back.

**The tests.** `TestARetentionWaitsForARollupThatLaterKeptMore` and `TestARetentionStaysAsLongAsItWasAroundAnUndo`.
