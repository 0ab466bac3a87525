# Deletes that became final together stopped all writes

**Found** by a tester (a model): `deletes-that-become-final-together-stop-all-writes`.

**How it showed.** With 16,000 deletes on a table, nothing was saved for 42 s.

**Cause.** One result retired them one by one, and copied both lists for each. A rewrite also filtered all deletes for each hidden series.

**Fix.** A result sweeps each list once, and a rewrite looks a series up in the hider's index. The longest gap is now 1.6 s, on crowded cores. The state is the same, so this holds at every level.

**Cost.** None.

**Not built.** To let only 1,024 become final at a time would rewrite the table sixteen times, and keep orders open past their deadline.

**Test.** `TestOneResultEndsManyDeletesAtACostInProportion`.
