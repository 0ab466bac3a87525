# The journal

One file for each key decision: the problem, the options with their numbers, the choice, and what failed. An entry describes its own time, and names
commits. For today's product, read [the manual](../docs/README.md). "The design" is [the requirements](../docs/promises.md#the-requirements) and the six promises.
The developers, testers and reviewers in these entries are all language models, and "by hand" means without a script.

Each file in [bugs/](bugs) is one bug: who found it, how it showed, its cause, its fix, and its test. [Some limits have no fix](no-fix.md).
Some suspicions [were never traced](suspicions.md), and others [proved to be no bug](suspicions-refuted.md).

## Consensus and disks

- [Learners, pre-vote, joint consensus and transfer](raft-mechanisms.md): What does Keelson take from the Raft library, and what are the traps?
- [Readers outside Raft's configuration](learners.md): Why do readers pull the log from a follower?
- [Sending readers effects](effects.md): Why does a reader run none of the rules?
- [Zones, and saving in a bare majority](zones.md): Where is a node's zone recorded, and how do saves keep pace when one is lost?
- [Joining the right cluster](joining.md): What stops a node on a copy of the bucket from joining the original?
- [One old disk in a bare majority](old-disks.md): Why does a bare majority write a ledger to the bucket?
- [Worse damage halts, and the only copy stays](only-copy.md): What happens when several disks are rolled back?
- [The cluster's time in each label](fresh-at.md): How does a caller notice a suspension that a node's clocks have missed?
- [The log store](log-store.md): Why does the log have a format of its own?
- [The archive](archive.md): Why is the log copied to the bucket, and what does waiting for that cost?
- [Trust in the epoch as a lease](epoch.md): How does a writer know that no restore has ended its cluster?
- [Levels](levels.md): How can behaviour change during a rolling upgrade?
- [Serving at two levels only](two-levels.md): Why must older clusters be converted?
- [Old data is resolved once, or refused](old-data.md): What does the finish of an upgrade read, and where does it keep its place?
- [Identity](identity.md): Why does a certificate name a role, and not a host?

## The lead and the service gap

- [The baseline, and how to measure against it](baseline.md): How fast was the plain design?
- [Failing over in tens of milliseconds](failover.md): Why is there no random election timeout?
- [How long to wait for a silent leader](silence.md): A longer wait, or one that is remembered?
- [The lead is held by results](lead.md): When should a leader that is alive give way?
- [The size of the code that decides the lead](lead-size.md): Would fewer rules do?
- [One policy for the lead](lead-policy.md): How were those rules brought into one?
- [The lead moves only when that helps](circling.md): Why did load send the lead from writer to writer?
- [No trial runs a job](trials.md): How is a leader's fault told from one that all share, without adding load?
- [Turns, as a backstop](turns.md): What moves the lead when no check shows the fault, and what does that cost?
- [One deadline for a handover](handover-deadline.md): Where does a late rollup spend its time, and which scripts fail in other seeds?
- [The last known stalls](last-stalls.md): Which calls in series are needless, which stalls remain, and which tests passed by luck?
- [Slow stores, links and names](slow-worlds.md): How long should a node wait for something that is merely slow?
- [The save gap at the customer's size](gap.md): Why did a failover take longer with 10 million files?
- [The client's retries](client-retries.md): When does the Go client try another node?

## The catalog

- [The catalog's layout](catalog-layout.md): How is the list of files kept small, and quick to snapshot?
- [Readers start paged](paged-catalog.md): How does a reader serve before it has loaded the catalog?
- [Keeping readers light under load](light-readers.md): What made paged readers grow, and what limits the rate of changes?
- [Remembering ids](id-memory.md): How does a retry get its first answer?
- [What a replica pays for a change](apply-speed.md): Where did the time to apply an entry go?
- [What a request and an idle writer cost](requests-and-idling.md): What bounds the changes a second, and what does an idle cluster cost?
- [The memory that requests and replies hold](replies.md): How are large requests and slow clients bounded?
- [Time, and the settings that destroy data](time.md): Why does retention not follow the clocks?

## Maintenance

- [Fields that need no level](fields-without-a-level.md): What may a build store before an upgrade is finished?
- [The fence](fence.md): How is a former leader kept from the bucket?
- [Uploads that arrive late](late-uploads.md): Why does each request of a job have a key of its own, and what stops the late upload of a write?
- [The takeover](takeover.md): How does a new leader begin maintenance in few round trips?
- [Rollup windows](rollup-windows.md): How is due work recorded?
- [Frozen windows, and what a file has seen](rollup-records.md): What happens to a rollup when its raw rows go?
- [Whole only on evidence](wholeness.md): When may a window be called whole?
- [Deletes, expiry and collection](deletes.md): Why is a delete one record, and when is an object deleted?
- [A delete records what it took](delete-records.md): How do a restore, a copy and an adoption keep erased points out, with no guess?
- [The scheduler of maintenance](scheduler.md): Whose job runs next?
- [Measuring maintenance](measuring-maintenance.md): How is every value of a rollup checked at full rate?
- [Measuring the maintenance gap](measuring-the-gap.md): How late is a real window after a fault?
- [Folding windows as their files land](folding.md): Why is a window summed before it is due?
- [Warm successors](warm-successors.md): How does a new leader already have those sums?
- [How many writers keep the running sums](standbys.md): Must every writer pay for them?
- [Seven million series on time](seven-million-series.md): Why did the design scale collapse at first?
- [Counting by blocks of series](blocks.md): How does one look-up serve a whole device?
- [Encoding ahead, and the second tier](encoding-ahead.md): What is left of a window's gap once nothing is computed in it?
- [A shorter takeover, and a chain's jobs side by side](shorter-takeover.md): Which waits of the maintenance gap can overlap without weakening the fence?
- [Folding merged files](folding-merged-files.md): What do the writers spend on a point, and how many of them sum it?
- [The size of the tally](tally-size.md): What does each of its mechanisms earn, and what does the deviation cost?
- [The targets of rollups, row by row](rollup-targets.md): What bounds each miss, and what was tried?
- [A late point costs its own size](late-points.md): How is a window added to, and not made again?
- [Rollups while ingest is overloaded](rollups-under-overload.md): Why did windows fall behind?
- [Policies in a file, and patterns](patterns.md): Where does a pattern live, and which tables get nothing from it?
- [What the commands ask, and what they claim](guard-rails.md): When does a command ask before it destroys data?

## The bucket and recovery

- [A standby in a second region](second-region.md): How does a cluster outlast its bucket?
- [The standby's lag](standby-lag.md): What lies between a confirmed write and the second region?
- [The local bucket and the S3 client](local-bucket.md): Why does Keelson have its own S3 server?
- [Is the store fit?](store-check.md): How is a store with racy conditions caught?
- [Whose object is it?](ownership.md): Why does the sweep keep to the cluster's folder?
- [Which format gets an empty table](first-format.md): Who wins if points and a foreign file arrive at once?
- [Adopting Parquet in place](adoption.md): How can another program's files be used and deleted safely?
- [An adoption that checks what it takes](checked-adoption.md): How are repeated rows found, and how is a copy of an original known?
- [Checkpoints in the bucket](checkpoints.md): How is a large state written every 30 s?
- [Holding a backup's objects](holds.md): Why does a backup copy nothing?
- [Evidence for a restore](restore-evidence.md): How does a restore know that it has everything, and that it is ours?
- [Restoring a cluster](restore.md): How did restores work before the archive? The next entry replaces much of it.
- [The survivors' logs](survivors.md): How does a restore get the last plain commits, and when does it need no watch?
- [Restore by replay](replay.md): Why does a restore no longer guess from the objects?
- [An order destroys nothing until it is final](undo-window.md): How can a mistake be undone for three days, by one entry?
- [Undo on a live cluster](live-undo.md): How did a running cluster switch to another history, before that?
- [What an undo promises](undo-promises.md): How did its deadline outlast faults, and how did an overtaken write come back?

## Overload

- [One budget for cores and memory](budget.md): Who gets a node's cores and memory?
- [One way to the bucket](transfer.md): Who queues and repeats requests to the bucket?
- [A full bucket, and a store that caps versions](store-limits.md): Why do these need an operator?
- [Paging somebody when points stop](points-stop.md): Who counts a refusal, and when does it need a person?
- [The sizes of dead objects](usage.md): How does `usage` find them without listing the bucket?
- [Load follows health](load-follows-health.md): When does a node leave the load balancer?
- [Tables take turns at a compactor](merge-turns.md): Which table is merged next when compactors fall behind?

## The engine

- [Backfills: few files, and no window twice](backfill.md): How are old points flushed?
- [Backlogs: jobs by bytes, and windows that are carried over](backlogs.md): How is late work cut into jobs?
- [A backlog costs its size](cost-of-a-backlog.md): Why did many due windows, or a large expiry, take longer than their work?
- [Points out of order: gaps behind the front](gaps.md): How is a late point counted without reading everything again?
- [A narrower face for an embedding database](embedding-face.md): Why is a write one call?
- [The engine's files](file-layout.md): Why is a table wide, with a column for each field?
- [Planning and caching queries](query-planner.md): Which rollup does a query read, and what is cached?
- [A day of dashboards](dashboard-speed.md): What bounds a real dashboard's panels?
- [Warming a new reader](warm-readers.md): What is it told, and by whom?
- [A few series, and one field of all](few-series.md): What do panels and alerts decode, and how does a rollup's file lie?
- [Lanes for queries](query-lanes.md): Which queries does an overloaded reader refuse, and how does it tell?
- [A reader past its capacity](busy-readers.md): Why did more queries mean fewer answers, and what bounds them now?
- [Dense files](dense-files.md): How are floats stored in few bytes and returned exactly?
- [A cheap check of merges](merge-check.md): How does a writer check a compactor without sorting?
- [Merges without a sort](merge-speed.md): How are rows put in order of series, and why is a minute still merged twice?
- [A point written twice](duplicates.md): Which value wins, through merges and deletes?
- [Partial writes, and writes that come late](partial-writes.md): Why are a request's good lines saved when one is bad?
- [Loading an export](import.md): Why does the command cut with the writer's own parser, and send one piece at a time?
- [No status on which an agent drops a sound point](dropped-batches.md): Which paths end in a 4xx, and why may each?
- [Admitting points by outcome](admission.md): How much does a writer take, and why has that no bound until a write is slow?
- [Rollups come before ingest](rollups-before-ingest.md): When do writers refuse points for the sake of a late window?
- [A write's deadline](write-deadline.md): Why must a write have its place in the log within 4 s?
- [The engine at 2 million points/s](rollup-speed.md): What was the first design of rollups? The next entry replaces its scan.
- [Summing on vectors](kernel.md): How are points summed without hashing each row?
- [How fast points can be written and merged](write-speed.md): Why are merged files divided into stripes?
- [Cheaper and quicker writes](ingest-cost.md): What does a point cost a writer?
- [Deviations, energy, states and percentiles](details.md): What must a window keep, so that windows join exactly?
- [Short writes](short-writes.md): What does a write wait for, and what do the pause, early copies, a second offer to the archive and `no_sync` gain?
- [When a rollup may stand in](stand-ins.md): Why does an answer not depend on the table that it is read from?
- [Serving InfluxQL](influxql.md): Why InfluxQL, and why InfluxDB's own evaluator?
- [A field of several types](mixed-types.md): Which type does a column get, and why did that depend on how it was read?
- [Evaluating InfluxQL](influxql-levels.md): Why did InfluxDB's builder have to go, and what is left of its evaluator?
- [A token's scope](scopes.md): Where is it kept, so that no statement, cache or message gets past it?
- [Steps where the clocks change](time-zones.md): Where does Keelson differ from InfluxDB on purpose?
- [Raw points in vectors, and tables of any size](tables.md): How is a condition tested without gathering points, and how does an export stay within memory?
- [Finding the series of years of files](series-digest.md): How is `SHOW TAG VALUES` answered without reading every file?

## Checking

- [Model checking the fence and the evidence rule](model-checking.md): What did Spin find?
- [The simulator](simulator.md): What is real in it, and what has it found?
- [The lasting phase](lasting.md): Why do some seeds keep their faults for 45 s?
- [Planted bugs](planted-bugs.md): Does the search catch a bug that is put back?
- [The time that the tests take](test-times.md): What does a quick run leave out, and how does CI share the cores?
- [Eased tests](eased-tests.md): Is each changed or deleted test as strict as it was, and what did new seeds find?
- [The tests that changed with level 7](testers/changed-tests.md): Which became weaker, and which were put back?
- [The tests that changed with the undo window](testers/changed-tests-2.md): Which became weaker, and which could fail by chance?
- [The tests that changed with scopes and the idle rest](testers/changed-tests-3.md): Which bugs did the eased model let through?
- [The tests that changed with floods and trials](testers/changed-tests-4.md): Did a passing test become an expected failure?
- [Testing the undo window](testers/undo-window.md): Does an undo lose a row, or an erased one come back?
- [The model of points](model-of-points.md): How is a wrong answer noticed?
- [Checking the promises on real processes](chaos.md): How are faults injected from outside a node?
- [Testing on real processes](real-processes.md): How do tests run a cluster?
- [The independent promise check](promise-check.md): What did a checker that shares no code find?
- [Keeping the runbooks true](transcripts.md): How does a test follow the manual?
- [The fifth release beside the fourth](figures-of-the-fifth-release.md): At which commits were the present figures measured?
- [Dashboards in earlier builds](earlier-dashboards.md): What did readers achieve before the present figures?
- [Figures of earlier commits](figures.md): What was measured before the present figures?
- [On separate machines](separate-machines.md): What did one machine hide?
- [Where the time goes](where-the-time-goes.md): How far is the main job from the hardware's limit at full size, and what gives way first?
- [The fleet's slow saves](fleet-tails.md): Why did saves slow down beside 400 readers, and with a zone lost?
- [A review of maintenance, state, engine and server](review.md): Which faults were found by reading?
- [The review of the code](code-review.md): What was written twice, or left over?
- [The check of the last build](last-build.md): What did models that wrote none of the fixes find in it?
- [What grows in two hours](two-hours.md): Do memory and the bucket stay level, with a standby and series that churn?
- [The cases on the last build](last-check-cases.md): Which of the 392 fall short, and which had to be ported?
- [The last check of the promises](last-check.md): Did the frozen build keep each of them under faults, and what did it miss?

Each file in [testers/](testers) is what one model found in an area that it had not written:

- [Upgrades](testers/upgrades.md): Do the roll, the finish and the way back work as the manual says?
- [Restores and disks](testers/restores.md): Does a restore get all that the survivors hold, and claim no more?
- [Restores, a second time](testers/restores-2.md): Do restores back and forth, an original that is uploaded again, or a new standby lose a row or bring one back?
- [Writing points](testers/writing-points.md): What do slow stores and bursts do to a write?
- [Large writes](testers/large-writes.md): Do parts, `no_sync` and the quota keep what a client is promised?
- [Rollups and merges](testers/rollups.md): Are their answers right on data that nobody tuned for?
- [Deletes](testers/deletes.md): Does a delete take what the manual says, and nothing else?
- [The promises and the fence](testers/promises-and-fence.md): Do they hold under faults on real processes?
- [The promises, with the undo window and a standby](testers/promises.md): Does an independent record of a whole cluster bear them out?
- [The lead and large expiries](testers/lead-and-expiries.md): Does the lead move only for a fault of its own, and does an expiry survive a kill?
- [The standby](testers/standby.md): Does a promotion at any instant keep all that it says it keeps?
- [Queries, exports and readers](testers/exports.md): Does a cache go stale, or an export lose rows in silence?
- [Policy files, paging and usage](testers/operating.md): Does a file or a pattern expire what it seems to keep?
- [Details and late points](testers/details-and-additions.md): Is an answer the same once its points have gone, and does a late point count once?
- [The undo window](testers/undo.md): Does an undo lose a row, or bring back an erased one?
- [Scoped tokens, values and specs](testers/scopes.md): Can one farm learn of another, and does a frozen leader set a value?
- [Scoped tokens, a second time](testers/scopes-2.md): What can one farm still learn of another?
- [The core with its defaults](testers/core-with-defaults.md): Does a tier stay exact through late points, orders and undos?
- [Clients and queries](testers/clients-and-queries.md): Can one tenant change or slow another's answers?
- [The upgrade and copies](testers/upgrade-and-copies.md): Does the finish mend every tier, and does a copy keep erased rows out?
- [Turns and owed seals](testers/turns-and-owed-seals.md): Can the backstop make a storm, or an old term's upload take effect?
- [Overload and lanes](testers/overload-and-lanes.md): Do the new paths give a wrong answer, or starve anybody?
- [Moves and copies](testers/moves-and-copies.md): Does an announced move lose a commit that it claims?
