# Old data is resolved once, or refused

## The problem

Ten rows of the known issues were marks that levels 1 to 5 had left in stored data. A conversion did not end them, since it reads no file, and some facts are in no file at all.
Each had a guess in the code that serves, and each guess left a case.

| What was left | Who can tell | Now |
|---|---|---|
| An original whose footer leaves out some of its times | A read of the times | The finish refuses. |
| A file with no checksum of its footer | A read of the footer | The finish rewrites it. |
| The copy of a rollup, with windows of unknown length | The catalog finds it, and the operator knows the length. | [Refused until it is declared](bugs/older-copy-of-a-rollup-is-cut.md#the-operator-declares-the-window) |
| A window that took a string for zero | The operator | [Refused until a vouch](bugs/mean-of-an-old-window.md) |
| A window that a forgotten order left wrong | The operator | [Refused until a vouch](bugs/upgrade-misses-a-write-under-a-cleared-rollup.md) |
| A file that hides its nanoseconds from DuckDB | The user | [The script fails until it is told](bugs/points-sql-merges-points-of-one-microsecond.md) |

## Where the pass keeps its progress

Level 6 is frozen, and its release must be able to run beside this build. So the state has no room for a cursor or a finding before the raise.

| Option | For | Against |
|---|---|---|
| After the raise, with a cursor in each table | It survives restarts, undos and restores by itself. | Until it has come round, a table must either refuse queries or answer as wrongly as before. Each finding needs a record, and queries would know of that record for good. |
| Before the raise, with the findings in the raise | A wrong footer would not hold up the finish. | Queries would still know of the record. |
| **Before the raise, in one writer's memory, and the finish refuses until nothing is found** | The state has no new field for it, and level 7 has no unsound file. A rewrite is an ordinary merge. | A restart of that writer begins the reads again, though finished rewrites stay. |

The last was built. The others were only weighed. Its price is that every other way to level 7 must be closed.
A restore keeps its source's level. An undo before the finish starts the pass again, and one after it reads the originals that it brings back.
A restore reads no originals, so it refuses to undo the drop of old ones across the finish.

The catalog says which files can be unsound: an original's meta shows that it was adopted unread, and a file's id whether it can be from below level 3. So any other cluster pays no read at all.

## What failed

- **Finding the rollup of a copy that has wholly expired.** The idea was that its rows would have last points beyond the ends of their windows. It was built, and its test found nothing: a rollup stores a last point's time within whichever window holds it, so the excess is lost.
  Instead such a copy now neither expires nor can be dropped while it has a rollup. One that an earlier release let go has left no trace.
- **A doubt in its place.** A rollup keeps a count, sums, bounds and a last point for each window. Raw points that all lie in the first part of each hour give the same rows as an hourly copy does, and a copy was no order, so the state of an expired one is that of any raw table whose rows have all expired.
  A doubt would therefore have to refuse every rollup of such a table, as of each turbine model that has been retired, until a vouch for which the operator has no more evidence than the cluster. It was not built.
- **A doubt only of the tables that never took a raw point,** as far as their schemas and files show. It would spare most retired tables. But earlier releases let a copy take raw points too, so it would be one more guess that leaves a case. It was only weighed.
- **Rewriting the overlapping files that lack nanoseconds** was dropped before it was built, since it has no bound but the size of the bucket.

## What is left

- All of this but the refusal of [an old mean](bugs/old-data-before-and-after-the-finish.md) takes effect at the finish. Until then a wrong footer and a forgotten order give the answers of the last release.
- The largest run had 4,000 small files of level 2, which all needed a rewrite, and overlapped in fours. It took 37 s on 4 cores with a local bucket. Millions were not tried, and one writer does all of the work.
