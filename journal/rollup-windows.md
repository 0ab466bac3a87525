# Rollup windows

Unless a number is given, an option was argued and not built.

**Spans, not windows.** A map from window to input index is the obvious state. One turbine whose clock has reset to 1970
puts 1.8 billion one-second windows in a single file, and a new policy over an old table must not visit its files. So the
dirty set holds disjoint spans, and either case is one entry. The planner finds the data: it skips to the next file in one
job, and takes over 1,024 windows with the same inputs in one job. Past 16,384 spans a table joins neighbours, which rolls
some clean windows up again and loses nothing.

**A stale rollup lands.** Refusing a rollup whose window changed while it ran would starve under a trickle of late data. It
lands for the index that it read, and the window stays dirty.

**Order.** Oldest first leaves fresh windows behind a backlog, and a wide file that keeps arriving would restart it for
ever. Each plan takes the newest due window, then goes round the others from a cursor.

**Revisions of compacted rollups.** A revision must replace a window in one step, even after its rows were merged with
other windows'. The options were never to compact rollups (half a million files a year for one-minute windows), to make
each executor carry the other rows over, or to reuse deletes. The landing removes the files that the window covers and
adds a pending delete for the rest. Chains then need nothing special.

**Policies that would miscount are refused:** cycles, two sources for one table, a chain whose windows are not multiples,
and a finer window into a table that holds coarser rows. A table has one rollup, because a run names no target.

**A client's swap raises the input index.** Equal row counts do not show that it kept the same values. A needless revision
costs time; a missed one is a wrong answer. Only a compactor's swap is exempt.

**Frozen windows.** A write that is not yet expired can fall into a window whose start is. Its rollup could never count it,
so it is refused as expired. After retention is lengthened, a backfill into a frozen window is accepted, and its rollup
stays as it was. That is a real limit; [the review](review.md) weighs it.

## The cost of a commit

Every commit raises an input index, and every batch of commits is followed by an immutable view. The target was well under
1 µs. `BenchmarkCommitHooks`: 1,000 Zipf tables, each with both policies, a tenth backfill. All runs were on a machine with
a load of 95 to 145 on 32 cores, so trust the allocations more than the times.

| | 64 changes a view | 1 change a view |
|---|---|---|
| Copy-on-write B-trees of tables and of spans | 2,813 ns, 6 allocations | 4,856 ns, 23 |
| The last span kept beside its tree; a map to find tables | 1,161 ns, 4 | 2,853 ns, 19 |
| Tables in fixed slots, in pages of 16 | 580 ns, 1 | 1,838 ns, 3 |

The guess had been 600 ns for the first. With Zipf tables most are touched once between two views, so the copying is not
shared out. One change a view happens only when the log is nearly idle.

## Under full ingest

`keelson bench steady --writers 5 --compactors 3 --points 2000000 --duration 95s`, at a load of about 80: a window of 30 s
was whole on a reader 7.6 s after its end, and 9.0 s at worst. That includes the policy's delay of 2 s.
