# After a restore, a delete named live originals for deletion

**Found** by a tester (a model), in an unreleased fix.

**How it showed.** A folder was adopted in two histories, and rows were erased in the one that a restore gave up. `job deletes` then listed objects that the table needed, and an operator who deleted them lost their rows.

**Cause.** The restore remembered the other history's originals by alias, and one object has another alias in each history.

**Fix.** The restore leaves out an object that is live in the same table, since the repeated delete meets it there. And each list is held against the catalog before it is shown, which covers another table.

**Cost.** A listing of deletes that names an original walks the catalog.

**Test.** `TestNoOperatorIsToldToDeleteAnOriginalThatBothHistoriesAdopted`.
