# Taking back dropped rows that the retention keeps

**Found** at e50b777 by a tester (a model): `take-back-drops-a-backfill-as-expired`.

**How it showed.** "Took back 0 rows from 1 object", and nothing was named.

**Cause.** The restored, shorter retention had expired one file, which is recorded as all time up to its cutoff. That was hidden from every object, and an object with no rows left counted as taken.

**Fix.** It hides only what had expired by the source, and what is past the present cutoff. It names each object that loses rows by that cutoff.

Since [a restore keeps the longer retention](restored-retention-runs-first.md), the case waits in vain for its trigger. With the short retention set again by hand, e50b777 takes back 0 of 100 points and this build all.

**Cost.** None.

**Test.** `TestOnlyThePresentRetentionKeepsRowsOut`.
