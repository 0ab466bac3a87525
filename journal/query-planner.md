# Planning and caching queries

## The problem

A day of 14,000 turbines by site took 45 s and 10,000 requests on a reader of two cores, warm or cold. Opening a file fetched 512 KiB, so only 30 files were under way.
The cache was skipped if the files were large, however little of them was read. A query that outgrew 3 MiB started again. No call gave a last value.
A prototype that picked rollups by `wholeUntil` gave smaller answers in silence once raw rows had expired.

## Where a rollup may be used

`wholeUntil` stops at the first window that is not whole, so one late point would have sent all later time to the raw rows. The state now gives the set of whole windows.

The record of where a raw table has lost rows is coarse, and covers times that took new writes later. Refusing by it alone would refuse good queries.
The planner refuses only where a rollup also has frozen windows with rows.

`Query` reads only the table that it names. Letting it use rollups would have changed the time of a row without `every`, and brought back expired points.

## First and last

A sum is given one column at a time, so a value and its time arrive apart. Pairing them before the tally would have broken repairs, which divide their work by the time of the row.
Instead each column is judged by the time of its own row: the earliest source window supplies both. A window has a first value only if that came from the
same source window as its earliest count. So a wide window over old and new narrow ones guesses nothing.

Strings are left out. A tally never reads them, and a fold that kept them would have no bound on its memory. That is a gap: `last` of a status string is refused once its raw rows have expired.

The cost is 34 bytes for each field of a slot in a fold, beside 40, and twice the columns. The benchmark's minute takes 3.5 MB. Twice the cells also made twice the row groups,
and so twice the requests, which only the benchmark showed. Doubling the cells of a row group undid that.

## What to cache

| Option | Why not, or why |
|---|---|
| Whole answers, dropped on a change | Under ingest the table changes several times a second. |
| Results by time, dropped by watching the log | Each kind of change would need its own rule, and a missed one gives a wrong answer. |
| A result for each file | Raw files overwrite each other. A day by site would join thousands of results. |
| **A result for each slice of time, keyed by its files and what hides their rows** | It cannot be out of date. It costs a listing for each query. |

Only the last was built. A random test holds cached answers, uncached ones and a map of points against each other. It catches keys that lack the deletes, the expired spans or a late file.

## What each change gained

These are from `BenchmarkPanels` on one core of a busy machine, once each: half an hour of the fleet's minutes, with the bytes cached.

| Change | Before | After |
|---|---|---|
| Cached slices: by site, new files | 60 ms | 0.8 ms |
| Row groups of 2^19 cells, for 2^18: by site, new files | 303 requests | 180 |
| The same: one turbine | 3.9 MB | 6.1 MB |
| Joining ranges 64 KiB apart, for 128: by site, merged once | 366 requests, 35 MB | 512 requests, 18 MB |
| Matching a slice's lines by position: the latest of each turbine, new files | 34 ms | 16 ms |
| Skipping pages without the series: one turbine, merged once | 0.48 ms | 0.44 ms |

The last five were measured in one step, so each row shows the figure that only that change should move. Skipping pages gains nothing on files of one page. It is there for those of a day, which were not measured.

A lock that was held while a query waited for its turn hung the tests in fake time. It is now a semaphore, which also lets a waiting read be cancelled.

## What testing found

The testers were models. They found that a step which ended exactly at the spring change of the clocks was cut short. They also found that a cleared rollup's old windows hid points that
had been loaded again. The guess had been that frozen windows always refuse writes. Those of a cleared rollup do not.
The random test found a cut end that was widened to a wide window, because the fine one lacked only its last value. All three are fixed.

## What stops the targets

`keelson bench dashboards --realistic --small-readers --history 2h` ran once, with the whole cluster on three cores of a busy machine. No rollup had been merged yet, and
row groups still had 2^18 cells. A full day was not measured.

| Panel | Cold: ms; requests; MiB | Refreshed a minute later, ms | Queries a second for a core |
|---|---|---|---|
| By site, two hours in steps of 10 minutes | 980; 1,251; 51 | 46 | 79, over 60 ranges in turn |
| By site, 15 minutes | 445; 202; 7 | 52 | 56, over 60 ranges in turn |
| A random turbine's two hours | 518; 233; 7 | | 14 |
| The latest value of every turbine | 610; 127; 6 | 150 | 4 |

The layout is the limit. A file takes three requests: its footer, its tags and its field. A turbine's day lies in at least 24 files until the day ends, so it cannot take under 72.
The fleet's day in 64 stripes takes about 4,600. Merging six hours of a rollup's stripe, and keeping tags next to the footer, should give a sixth of both. Neither was built.

An unmerged minute costs a query of one turbine 0.3 ms, of which half goes to the dictionary of 14,000 names. The planner joins the latest values in about 15 ms once its slices are cached.
The rest of that panel is new slices, the evaluator and the JSON.

## Beside the last release

Both ran three times in turn on 32 idle cores, with `--history 1h --duration 1500ms`. Five of the six runs failed their check, in both builds, on the first few answers of the first new reader.
The likely cause is that it was still catching up, and the panels demanded no freshness. That panel is left out.
The scenario now waits for it. It was run again three times with the code of 2deb2864, on three busy cores and with `--settle 10s`, and no answer was wrong. That fits the guess, but no run without the wait was made beside them.

| | 79c5c2f | This build |
|---|---|---|
| By site, 15 minutes: cold MiB; queries a second for a core | 12.5 to 15.6; 16 to 18 | 6.0 to 8.3; 22 to 28 |
| A turbine's hour: the same | 28 to 31; 21 to 24 | 6.4 to 7.9; 18 to 21, which is slower |
