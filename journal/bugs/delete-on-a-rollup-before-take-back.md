# A delete on a rollup before `take-back` erased raw rows

**Found** by a tester (a model).

**How it showed.** After a restore, an hour was deleted from a rollup. `take-back` then added none of that hour's 10 raw points, and named nothing.

**Cause.** Such a delete is refused while a table below has rows there, and these were not back yet. `take-back` keeps a delete on a rollup from being undone by leaving out the raw rows, which it took for expired ones.

**Fix.** At level 4 the delete is refused until `take-back` has run, unless the raw rows would be past their retention or the windows are frozen. Wherever it is still accepted, `take-back` names each object that loses rows to it.

**Not chosen.** Refusing it everywhere would keep an operator from repeating a lost erasure from a rollup, which the runbook asks for before `take-back`.

**Cost.** That refusal. Below level 4 the state does not know that a `take-back` is due, so the rows are named and not added.

**Test.** `TestADeleteOnARollupBeforeTakeBackTakesNoRawRowUnnamed`.
