# Backfills: few files, and no window twice

Two reports had one root. The log knew of a file only its first and last time, so every window between them became due.

- To keep that exact, a flush made a file for each rollup window. An export has one series after another, so a batch of 5,000 lines has six points for each of
  833 minutes. Loading 207,360 points under a rollup by the minute took about 42,000 uploads.
- Each such file made a dirty stretch. Past 16,384 of those the state joined neighbours, and the clean windows between them landed again for the same rows,
  which breaks P3. A flush did the same when it had too many windows, and widened them.

## Options

| Option | Outcome |
|---|---|
| One file for each run of neighbouring windows | Exact, and enough for a dense export. A point every 5 minutes under a rollup by the minute would still take a file for each point. |
| Wide files, with no more said | Cheap, and it lands every window in the gaps again. |
| Let the writer bridge the gaps in which its catalog has no file | It races with other writers' backfills. |
| Let the change name each file's gaps | Chosen, for level 5. The catalog does not keep them, so they cost no memory. |
| Never join stretches, and refuse writes at the limit | A paused rollup by the second would stop live ingest within five hours. |
| Join stretches only where nothing has landed | Chosen. It needs one look into the catalog. |

## The rule

A window that may have landed becomes dirty only if a file has a row in it. One that has not landed may be marked with its neighbours. So a first load is one stretch and a few
jobs, however sparse it is. What cannot be joined is bounded at the door: at 131,072 stretches, a rollup refuses rows for the windows that it has already made. A cleared rollup may
refuse nothing, so at that limit it joins as before.

A flush of under 1,000 rows gives each window a file, as before. At first it did not, and a retention that was set afterwards then took a small backfill by the hour, where it had by the window.
A larger flush does so if it has at most four windows, or 1,000 rows for each. Otherwise it takes the narrowest of compaction's slots that does. Widths that double, as before,
straddle days, and such files are merged late or never. Up to 128 runs are still filed apart, so that a late point does not widen the file of fresh ones.

## One job for many sparse windows

With gaps alone, a point every 5 minutes under a rollup by the minute was not rolled up within 90 s. The first series was one stretch. Each later one made 8,640 separate windows due, and a job
for each read the same wide files. The windows between them were empty, but the state cannot know that, since the rollup's files are wide too.

The executor can. So one job now takes up to 1,024 stretches, is told the clean windows between them, and gives up if one has a row. The planner then halves it, and at 64 stretches makes each alone.

| Step | Uploads |
|---|---|
| Such jobs, with the usual memory | 18,790 |
| With the most memory, since want of it looks like a row in a gap | 336 to 620 in seven runs, but about 20,000 or no end in others |
| Remembering the gaps of a job that gave up, in place of its span | The figures below |

Memory was my first guess, and not the main cause. One failed job had a long stretch of a first load in it, so weeks stayed marked as "make each alone" for every later series.

## Figures

These are counts of uploads, from one run each on a busy machine. They include rollups, merges and the control plane's own.

| Load of 207,360 points, one series after another | Uploads |
|---|---|
| A point every 10 s, under a rollup by the minute | 356 and 432, from about 42,000 |
| A point every 5 minutes, under a rollup by the minute | 335; 787 and 2,306 when the loader pauses for 80 and 300 ms |
| A point every 10 minutes, under a rollup by the hour | 446 |

Applying a change in which each gap holds a landed window took 250 ms for 50,000 gaps, and 105 ms for 20,000 (`BenchmarkTheMostGaps`, on a busy machine). A node applies nothing else meanwhile, so
the limit is 20,000, as it is for files.

**What it does not gain.** A sparse backfill between windows that have other rows still takes a job and an upload for each window that it touches. One job for many of them would need a revision
that hides a set of windows, where today it hides one span.
