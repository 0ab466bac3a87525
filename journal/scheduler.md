# The scheduler of maintenance

## The problem

The second release gave each table a lane for each kind of work. A lane planned, called the bucket and planned again, each with limits of its own.

- **Deletes starved.** A table had one delete at work, eight files at a time, and a second lane only once a job had stalled. Any newer delete or expiry
  voided the copy under way. With uploads of 3 s and an expiry each second, none landed in 45 s.
- **A window was one job, however large.** Past the engine's cap it was parked for good. However small, too: a file with ten minutes of one-second
  windows was read 600 times.
- **Every round walked every table**, and then slept 10 µs for each. At 100,000 tables that is a second a round.
- **Memory was bounded by a count of calls**, which says nothing of bytes.

## The design

Package `plan` takes a view and returns jobs. One task owns it, so it has no lock. Everything that blocks is outside it.

**Waking.** A lane is woken by three things only: its table or chain differs from the last view, an obstacle of its own has gone, or an alarm. The second
is one rule for what had been four: a job's end, a stray's closing, a back-off that passes and an operator's retry all show as a job that is no longer open
or backing off.

**Fairness.** Each kind has its own queue and pool, which is simpler than weights between kinds. Within a pool, a lane's first job may use all of it and
its others half. A lane that cannot start its first job holds up the queue, or small jobs would keep a large one out for ever. The price is that four
hung jobs of the largest size stop a kind for up to ten minutes. The leader says that it is behind meanwhile.

**A pass trusts no job.** It never waits for one, and keeps no account of what landed. A delete is finished only by a walk that finds all that is left of
it in its own last job, or nothing. So a small delete is still one job, a large one costs a second walk, and a stuck file holds up only the deletes that
touch it.

**Splitting.** Halving a limit on windows would be wrong for a file that reaches from 1970 to today: the limit found for its one dense hour would apply
to fifty empty years. So time is cut at the middle of the job that was too large, and nowhere else. The number of series is a property of the table, so
the limit on stripes is kept, for an hour.

## What each change gains

In fake time, so these count round trips and not processor time. The bucket takes 40 ms and the log 5 ms, and the executor is the tests' toy.

| | Second release | Now | Now, without that one change |
|---|---|---|---|
| One window of each of 1,000 tables | 1.38 s, 5,500 entries | 0.19 s, 17 entries | Each end its own entry: 0.18 s, 1,012 entries |
| 600 windows in one file | 18 s, 600 reads | 0.15 s, 2 reads | A job for each window: 2.35 s, 600 reads |
| Ten erasures, 50 ms apart, over 1,000 small files | 14.9 s, 1,016 copies | 0.94 s, 2,960 copies | A pass for each delete: 1.06 s, 2,952 copies |

**Sharing a pass saved no copy, which was a wrong guess.** It made no difference with copies of a second each either (2,928 against 2,920). A copy
serves all of its file's pending deletes whichever pass asked for it, and the lane's limit sets the pace. Sharing stays because it saves walks: 1,000
erasures list a table once and not 1,000 times. The second release made fewer copies only by being slow, so that all ten had arrived before it had got far.

300,000 jobs for 100,000 tables, each with two rollups and a retention, took 25 s and 2,108 entries in the same fake time. That was before an intent was
limited to about 128 jobs of a kind: a job costs 30 µs to open and 50 µs to land in a state of that size, and clients wait behind the entry.

## On real processes

One writer, the local bucket and the client shared three cores of a busy machine. Each table had two rollups and a retention, and some then got one point.

| Tables | Idle | Memory | With a point | Until all were in the top tier | Processor time for a job, with its share of ingest | One late point, to the top tier |
|---|---|---|---|---|---|---|
| 5,000 | 0.04 cores | 150 MB | 5,000 | 25 s | 4.6 ms | 47 ms |
| 100,000 | 0.08 cores | 630 MB | 20,000 | 140 s | 8.1 ms | 28 ms |

That is 290 to 400 jobs a second, at half an entry each, and the processor was the limit. With a point in all 100,000 tables, they were not done in the
330 s that the run had left. Half of the time then went to collecting garbage, over a heap full of the tables' pointers; the S3 client took 15%, the planner 12%,
the engine 9% and checkpoints 8%. So the scheduler is no longer what keeps small windows from 2,000 a second, but they are far from it.

## What failed

- **Taking every stripe of a small window** (efc3519, removed by f701b59). It saves cutting a part out of the earlier rollup's file. But after a change of
  leader, or once a lane had forgotten its limit, it made stripes again that had landed for the same inputs. The values were right, and the promise that
  an effect lands once was not kept. The test under churn found it in 5 seeds of 20, once it had an executor that asks to be split.
- **Reporting a pass at the index where its walk began.** That was dropped on paper. A result has one index, which is also what its outputs have seen, and
  an input that was added later would then have come under a delete that it had escaped. So the job lists the files that were added since the walk began.
- **Ending a rewrite's setback only by a job that shares a file with it.** When a compactor merged those files, no such job ever came, and the delete was
  shown as failing for twenty minutes after it had finished. The state now forgets a setback whose files are gone.
- **Rebuilding the obstacles in each round** took 7% of a busy leader, with 1,024 jobs open. They are now kept, and compared.

## What is left

A finished output is held whole until it is uploaded, so the executor bounds its size.
The budget covers what the executor says it uses, and not the calls that were abandoned.
