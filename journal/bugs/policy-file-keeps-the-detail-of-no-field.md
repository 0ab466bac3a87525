# A policy file kept the energy of a field that does not exist

**Found** by a tester (a model): `policy-file-keeps-the-energy-of-no-field`.

**How it showed.** `integral: [kW]` for the field `kw` was applied with no word. The same file's retention expired the points, and `integral(kw, 1h)` was refused.

**Cause.** Only `policy rollup` looked the names up.

**Fix.** Both commands share the lookup. `apply` names each such field in its difference, also in a dry run, and goes on only when that is confirmed. It does not refuse outright, since a detail is best set before its field first arrives.

**Left.** A pattern, or a table with no points yet, has no fields to compare with.

**Test.** `TestAPolicyFileIsAppliedBehindTheGuardRailsAndUndone`.
