# Folding windows as their files land

## The problem

At two million points a second a minute is 630 MB. From a bucket that takes 40 ms, and 300 at p99, reading it takes over 2 s however fast the kernel is,
so no window that is read when it falls due can land within half a second. After the read came four more waits in series: a tick of the replicated clock,
the intent, the gate and the upload.

## The roofline

| From due until whole on a reader | Before | Floor |
|---|---|---|
| The next tick | 0 to 250 ms | 0 |
| The intent, and the gate | 20 and 40 | 0: both can come first |
| Reading and summing | seconds | 0: it can be done as the files land |
| Encoding | | 7 ms, or 39 for two million series on six cores |
| The upload | 40, and 85 MB/s | 40, in parts side by side |
| The landing, and its way to a reader | 26 | 26 |

With the bucket's tail that is 95 ms and 230 at p99, or 230 and 350 for two million series.

## The design

**A fold is only a cache.** It writes nothing and the log knows nothing of it. Its window's job is intended, gated and landed like any other, and the executor
compares the fold with a listing before it uses it. So a file that the leader misses costs time and nothing else.

**One call is taken on trust:** that a merge's outputs show the rows of its inputs. Without it a compactor would spoil every fold. A watch's event does not say
who made it, and three things look alike there: a merge, a client's swap, and a revised rollup in the middle of a chain. The last two change rows. The trail
therefore wants proof of a copy: every output has an `AsOf`, which only a job gives, and no rollup into that table left a run at that index. It must also say
which deletes the copy left out. It takes them from the views before and after, and starts again if a delete came and went between the two. Each of the two tests,
and the naming of deletes, was removed in turn, and a test failed each time. The model of histories folds every window.

**One batch at a time.** A fold sums whatever landed while it read the last batch, in order of time. Reading each file as soon as it lands would sum them in
the order of the bucket's answers, and the kernel pays for each point that comes out of order with further reads. That was argued and not run.

**A fold's job takes every stripe,** though a late point dirties one. Its sums are at hand, and they match no narrower task. That is safe only if no stripe has
landed for the same inputs, so no fold begins for a window that already has rows.

**The clock runs on between ticks.** The planner adds the time since it saw the last tick, up to one tick. No rule of the state depends on when a window is made.
The other way was an extra tick at each due time, which puts a commit back in series.

## What each change gains

Three writers and a reader as real processes, with that bucket, feed A from 14 gateways, and 25 windows of 3 s with a delay of 2 s. The five builds ran at once on six
cores of a busy machine, so a difference under about 30 ms is noise. Each window's count and sum were checked.

| | Median | Worst |
|---|---|---|
| All changes | 139 ms | 322 |
| Without folds, and so without the early gate | 452 | 723 |
| Without the early intent and gate | 171 | 361 |
| Without that, and waiting for the tick | 303 | 553 |
| Without the early hedges | 124 | 281 |

So the fold gains 280 ms even on a window of 3 MB, the clock 130 and the early gate 30 to 50. **The hedges gained nothing that 25 windows can show.** A copy goes out after
150 ms or twice the slower recent answers, and about one upload in twenty takes that long. They stay for the request that is lost: in fake time, a lost read, upload or call
on the head now costs 150 ms, where it cost 750 or 1,500. The first attempt's early copy uses up none of the four attempts, or an outage of a second would swallow them all.

Reading the head during the election takes one call to the bucket out of the maintenance gap. That was counted in a test, and not timed.

At the full rate, `keelson bench windows --realistic` gave these for two windows of 10 s each, with the three feeds at once on 32 cores.

| | Median, and worst | Floor |
|---|---|---|
| A | 183 and 253 ms | 95 and 230 |
| B | 203 and 212 | 95 and 230 |
| C | 518 and 1,076 | 230 and 350 |

What lies between has not been profiled. At the due time the leader still lists the window's files, compares the fold with them, and encodes every row.

## What failed

- **Folding only open windows.** After a transfer at the due time, C took 8 s for a window of 10 s. The window had closed, so it got an ordinary job with a quarter
  of a fold's memory. Its sums do not fit in that, so it has to be split by stripes, and each part reads the flushed files again. The last closed window is now folded too. That cause was
  read from the code, and the transfer has not been timed again here.

## Small windows

One writer, a local bucket with no delay and six busy cores made one window of each of 10,000 tables at 3,200 a second, with 0.06 entries and 1.2 ms of processor time each.
The S3 client is the largest share, at over a fifth, and collecting garbage next. Nothing here was aimed at that. The earlier 290 to 400 a second were on three cores,
with ingest and up to 100,000 tables, and were not run again.

## Backlog and expiry

Each was run once with `--realistic`, with the whole cluster on three cores of a busy machine.

- 40 s of backlog from 14 gateways landed in 2.4 s, and fresh windows meanwhile in 204 ms at worst. An hour at the full rate was not run.
- 3 million files expired in 120 s with no election. Saves took 27 ms, and 98 at p99. A calm run a few minutes later, on a less busy machine, took 25 and 48.
  So the median is within a fifth of calm, and the p99 was not shown to be.

## Not built: saved sums

A wide window from raw data is one fold. So a new leader reads all of the window so far, and so does a point that comes after the fold has gone. A fold also keeps
about 400 bytes for each row group, so a day at the full rate outgrows the budget, and is made by stripes when it is due. A chain of a minute, an hour and a day has
none of these limits on raw data, which is what the manual advises.

The cure is a hidden tier of minutes beside each wide rollup, from which its job reads wherever that tier is current. It must be reached by every delete, expire with
its source, follow a pause, a drop and a restore, and yet never freeze, refuse a write or hold retention back. That touches most rules of the state, and it should
be put into the model of histories before it is built.
