# `take-back` carried out a reopen that the restore had undone

**Found** by a tester (a model): `take-back-repeats-a-lost-reopen`.

**How it showed.** Three windows were reopened by mistake, and a backup was restored to get them back. After `take-back` the rollup counted 41 of its 50 points, and nothing was named.

**Cause.** The newest checkpoint's windows always took the place of the restored ones. After a reopen they may be a correction, or all that is left of a mistake.

**Fix.** The operator says which, as for raw rows that are taken back into a frozen window. A window that was reopened since the backup replaces nothing until the reopen is repeated, and is named. A reopen leaves a receipt, since the state forgets old orders.

**Cost.** A correction that was loaded since the backup needs the reopen and a second `take-back`.

**Test.** `TestAFrozenWindowThatWasLoadedAgainIsTakenBack`, which had let the new window win unasked. It now demands the old one first, and the new one after the reopen.
