# The journal

One file for each key decision: the problem, the options with their numbers, the choice, and what failed. An entry describes its own time, and names
commits. For today's product, read [the docs](../README.md#documentation). "The design" is [the requirements](../docs/promises.md#the-requirements).

Each file in [bugs/](bugs) is one bug: who found it, how it showed, its cause, its fix, and its test. [Some limits have no fix](no-fix.md).

## Consensus and disks

- [Learners, pre-vote, joint consensus and transfer](raft-mechanisms.md)
- [Readers outside Raft's configuration](learners.md)
- [Sending readers effects](effects.md)
- [Zones, and saving in a bare majority](zones.md)
- [Joining the right cluster](joining.md)
- [One old disk in a bare majority](old-disks.md)
- [Worse damage halts, and the only copy stays](only-copy.md)
- [The log store](log-store.md)
- [The archive](archive.md)
- [Levels](levels.md)
- [Serving at two levels only](two-levels.md)
- [Identity](identity.md)

## The lead and the service gap

- [The baseline, and how to measure against it](baseline.md)
- [Failing over in tens of milliseconds](failover.md)
- [The lead is held by results](lead.md)
- [The size of the code that decides the lead](lead-size.md)
- [One policy for the lead](lead-policy.md)
- [The lead moves only when that helps](circling.md)
- [Slow stores, links and names](slow-worlds.md)
- [The save gap at the customer's size](gap.md)
- [The client's retries](client-retries.md)

## The catalog

- [The catalog's layout](catalog-layout.md)
- [Readers start paged](paged-catalog.md)
- [Keeping readers light under load](light-readers.md)
- [Remembering ids](id-memory.md)
- [What a replica pays for a change](apply-speed.md)
- [The memory that requests and replies hold](replies.md)
- [Time, and the settings that destroy data](time.md)

## Maintenance

- [The fence](fence.md)
- [The takeover](takeover.md)
- [Rollup windows](rollup-windows.md)
- [Frozen windows, and what a file has seen](rollup-records.md)
- [Whole only on evidence](wholeness.md)
- [Deletes, expiry and collection](deletes.md)
- [The scheduler of maintenance](scheduler.md)
- [Measuring maintenance](measuring-maintenance.md)
- [Measuring the maintenance gap](measuring-the-gap.md)
- [Folding windows as their files land](folding.md)
- [Warm successors](warm-successors.md)
- [How many writers keep the running sums](standbys.md)
- [Seven million series on time](seven-million-series.md)
- [What the commands ask, and what they claim](guard-rails.md)

## The bucket and recovery

- [The local bucket and the S3 client](local-bucket.md)
- [Is the store fit?](store-check.md)
- [Whose object is it?](ownership.md)
- [Adopting Parquet in place](adoption.md)
- [Checkpoints in the bucket](checkpoints.md)
- [Holding a backup's objects](holds.md)
- [Restoring a cluster](restore.md)
- [Restore by replay](replay.md)
- [Undo on a live cluster](live-undo.md)

## Overload

- [One budget for cores and memory](budget.md)
- [One way to the bucket](transfer.md)
- [A full bucket, and a store that caps versions](store-limits.md)
- [Load follows health](load-follows-health.md)
- [Tables take turns at a compactor](merge-turns.md)
- [Trust in the epoch as a lease](epoch.md)

## The engine

- [Backfills: few files, and no window twice](backfill.md)
- [Backlogs: jobs by bytes, and windows that are carried over](backlogs.md)
- [Points out of order: gaps behind the front](gaps.md)
- [A narrower face for an embedding database](embedding-face.md)
- [The engine's files](file-layout.md)
- [Planning and caching queries](query-planner.md)
- [A day of dashboards](dashboard-speed.md)
- [Dense files](dense-files.md)
- [A cheap check of merges](merge-check.md)
- [A point written twice](duplicates.md)
- [Partial writes, and writes that come late](partial-writes.md)
- [The engine at 2 million points/s](rollup-speed.md)
- [Summing on vectors](kernel.md)
- [How fast points can be written and merged](write-speed.md)
- [Cheaper and quicker writes](ingest-cost.md)
- [Serving InfluxQL](influxql.md)
- [Steps where the clocks change](time-zones.md)
- [Finding the series of years of files](series-digest.md)

## Checking

- [Model checking the fence and the evidence rule](model-checking.md)
- [The simulator](simulator.md)
- [The lasting phase](lasting.md)
- [Planted bugs](planted-bugs.md)
- [The model of points](model-of-points.md)
- [Checking the promises on real processes](chaos.md)
- [Testing on real processes](real-processes.md)
- [The independent promise check](promise-check.md)
- [Figures of earlier commits](figures.md)
- [On separate machines](separate-machines.md)
- [A review of maintenance, state, engine and server](review.md)
- [The review of the code](code-review.md)
