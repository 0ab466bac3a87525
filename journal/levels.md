# Levels

The first release could not be upgraded. It halts on a command with another format number, so one newer node would have stopped
the rest. It refuses a kind of command that it does not know and carries on, and ignores unknown fields, so a change under the old
number would have split the replicas without a sound.

## One number, raised by an operator

One replicated integer covers commands, their results, snapshots, directories and the bucket. Until `keelson upgrade finish`, a new
build is the old one as far as any stored byte or state hash can tell, so rolling back is a rolling restart.

etcd raises its version by itself once every member is new. That ends the way back at the moment of the last restart, before anyone
has watched the new build run, so it was not built. The price is that people put the finish off, and here level 1 keeps faults that
level 2 closes. So `status` counts an unfinished upgrade as a problem, but only once every voter is new: a script that checks
`status` between restarts of the writers is not stopped halfway.

The first release cannot be changed, so each place where it must stop uses a check that it already has:

| It meets | It sees | It does |
|---|---|---|
| The entry that raises the level | A command of format 4 | Exits |
| A snapshot, checkpoint or backup | Format 5 | Refuses it |
| `_keelson/cluster` | Version 2 | Exits as it starts |
| A writer's directory | Version 2 | Exits, and leaves it whole |

The claim's version is needed as well as the snapshot's. Without it, a reader of the first release did not exit in 90 s: it took
the checkpoint's format for a passing failure, and tried again for ever. The level is the claim's version and not a field of it,
because the first release rewrites the claim when it founds a restored epoch, and would drop the field.

## A command's format comes from its content

| Option | Why not |
|---|---|
| Write every command in the cluster's format | A retry across the finish has another body, and is refused as a second use of its id. Every encoder needs the level. |
| Mark new fields with a protobuf option | The field that someone forgets to mark is the fault that this is meant to prevent. |

So the first release's field and enum numbers are frozen in a table, and anything else is of level 2. The encoder picks the oldest
format that holds the command, and a writer refuses to propose one that is above the cluster's level. That check is also what lets
a replica halt on anything unknown in a newer format: without it, one malformed request would stop every writer. It costs 2.3 to
2.6 ms for a landing of 4,096 files (`BenchmarkCheckProposal`, three runs), and a change to the catalog is passed on its first two bytes.

The table was typed from the .proto files, and lacked one message. A checksum of the schema, taken from the released commit, found that.

Nothing finds a changed *result* by itself. A refusal's text is part of a writer's state, so even rewording one needs a level. Two
things guard it: a log and a snapshot whose checksums come from the released commit, and the hashes of old and new nodes side by side.

## Who may hold the finish up

A voter that is down does, since it may come back with any build. A learner does only while it is live: an autoscaled fleet always
has dead members. One that was frozen exits when it wakes. A writer that has just started has heard from no learner, and would
take an old one for dead, so it waits up to 4 s for news.

A writer of the first release drops the build from the reports that it passes on, so a new reader behind one looks old. The command
therefore asks such members itself. The first version let a reader propose the finish, and the feed refused it. That was right:
a reader's credential must not be enough for a change that cannot be undone.

## Tests

They build the released commit from the history, and take 80 s on two cores. The random roll passed seeds 1 to 40, of 15 faults each.
Each of these planted bugs failed a test:

| Bug | Caught by |
|---|---|
| One word of a refusal changed at level 1 | The writers' remembered answers differ after the first restart |
| Level 1 stored as 1, and not left out | A node of the other build never loads the catalog |
| The finish ignores a voter that is down | The finish is not refused |
| A restore founds its epoch at the newest level | The restored cluster is at level 2 |

## Level 3

It replaces the rules for tables outright, so threading `if level` through them was never tried. The old rules are a frozen copy, and the rest of the
program sees their tables through a mirror in the new form. The finish keeps that mirror, and repairs what it cannot express.

**A directory now follows the level.** Its version used to stop at 2, the form of its log. The second release would then have started on a
directory of level 3, and failed later, at a snapshot or in the log.

### The same bytes as the second release

Hashes of old and new nodes side by side only cover what a polite workload does, and most of the rules are refusals.

| Option | Why not |
|---|---|
| One seeded generator that compiles against both commits | To make a landing that is accepted it must read the state, and that API is what changed. |
| Record histories in the released commit, and replay them | Chosen. |

In a checkout of 9824077e0a7e, `State.Apply` and `BeginEpoch` were wrapped to write each step with its `sumOf`. The tests of `state`, `jobs`, `maintenance`
and `server` and 25 seeds of the simulator gave 478 histories. Each was run there four more times, a third of them at level 1, with one command
in eight mutated, and up to four ticks in five replaced by random orders, commits, jobs and restores. That made 2,390 histories of 893,825 steps.
This build matched every step. They reach all of the frozen copy but ten statements, most of them limits on size.
`internal/state/testdata/level2` keeps 48 that were picked greedily for coverage.

### What the first converter missed

It was written with the new rules, and then reviewed against what the old ones could leave behind.

| Left by level 2 | At first | Now |
|---|---|---|
| A raw table that was once, by mistake, a target | It became a target for life, and refused all writes | It stays raw |
| A target that holds raw rows | Queries added both up, with no word and no cure | Named, and cured by a delete of one shard |
| A pending delete | It said that it had finished while its rollups still counted the rows | It waits for their dirty windows, and names the rollups that keep the rows |
| Windows that expired while a rollup was cleared | Called whole | Short |
| Uncounted files that have expired since | Called whole | All frozen windows are short, since nothing says which |

Refusing the finish over a mixed table was the other choice. But someone may have loaded coarse history into a target on purpose, and their only way
forward would have been to delete it. Nor does the finish carry an old delete into frozen windows: its author was told that it would not go there.

To tell raw rows from a rollup's, the finish reads the record of each file in a target. That is the one entry whose time grows with the catalog.

## Level 4

Level 3 was released before its faults were known, so their fixes went into one more level. Its rules are not a frozen copy, as level 2's are:
most of the code is shared, and each fix has a gate. A forgotten gate would split old and new replicas without a sound, so level 3 was recorded
first, before any fix, in the same way as level 2. In a checkout of e50b777a8800 the tests of `state`, `jobs`, `maintenance` and `server` and 200
histories of the model of points gave 728 histories. `internal/state/testdata/level3` keeps 60 that reach every statement which the 728 reach.
They were not mutated, so a refusal that no test of that release provokes is not covered.

## Level 6, and the record of levels 4 and 5

Level 5 was released with known faults too, and this time two older levels stay served. Two things assumed that there were only two. `Roster.Raised` also stood for the
start of the archive, so a raise from 5 to 6 would have ended every undo in its grace. And a restore kept only level 4, so it would have finished an upgrade from 5 unasked.

The rules of levels 4 and 5 were recorded in a checkout of 13e2537c5dba. A patched `State.Apply` wrote each step under the hashes of the state before and after it, which follows a history
through snapshots and replicas. The quick tests of eight packages gave 1,202 histories. `testdata/level4` and `level5` keep 131, which reach every statement that they all reach.
A history ends where a test changed the state other than by an entry or a new epoch, or at about 400 kB of entries.

## Level 7, and serving one old level

With levels 4, 5 and 6 served, 202 lines in 110 files branched on a level, 187 tests named an old one, and 25 of 105 known issues concerned one. The cost was in cases to think of, and not in lines.
A directory has entries beyond its snapshot, and a bucket has them beyond its checkpoint, so something must apply those:

| Option | Result |
|---|---|
| Raise first, and apply the tail by the new rules | Unsound. With the recorded histories cut every 10 steps, the new rules refused a saved commit in 4 of 1,705 tails of level 5. |
| Translate the old commands | The log lacks their verdicts, which only the old rules can give. Not built. |
| Have the last release convert | Old data would not open in this build alone. |
| A frozen copy of the old state machine | [Built](frozen-old-rules.patch), and it converted all five releases. It added 10,449 lines to remove 1,720, and its first version let a restore lose rows. |
| Keep the old rules in `state`, and serve none of them | Chosen. It adds no mechanism. |

The first version dropped the finish's refusal while points await `take-back`, and so would have lost them in a conversion from level 4. That check now reads the epoch's newest checkpoint.

A restore used to raise its source to the level that the cluster had reached. It now stops at level 6, because the finish reads the old files before it raises, and a backup lists other files than those that the finish read.
A restore also passed over the deletes from before the latest raise when their orders were lost. That was meant for the raise that began the archive, and after a finish it would have let erased rows return.

Level 6 was recorded in a checkout of b27aac5c602d, in the same way as level 5. A history may now also begin at the snapshot of a restored state. The tests of the packages that use the state and some seeds of the model of points gave 6,344 histories.
Most were played again with one command of maintenance in eight mutated, which made about 12,000. The unpatched release computed every sum. `testdata/level6` keeps 143, picked for the statements that they reach.

Each of the 29 comparisons with level 6 in package `state` was then moved up a level, one at a time, and the histories caught 22. Two of those needed a history that reaches no new statement, so coverage alone is a poor guide.
Of the other seven, some are in code that no entry runs, such as the encoding of a tick. The rest need a state that no recorded test makes. The first recording had left out the tests of `tables`, and this trial showed that.

## Level 8, and the record of level 7

Level 7 was recorded in a checkout of ad291e16fbb3 before any fix touched the state. A patched `State.Apply` wrote the snapshot at which each state began, and its entries. The tests of the packages that use the state, 120 seeds of the model of points, and the failing cases of orders, regions and sums on real processes
gave the histories. Each was played again with one tick in six replaced by an earlier order, a drop or an undo. The unpatched release computed every sum, for 13,215 histories of 1.29 million steps. Time ran out for about 8,000 more.

Coverage alone was a poor guide at level 6, so this time the 147 histories of the failing cases were kept whatever they reach: they are just where a fix changes a rule. Two greedy passes for statements added the rest, which makes 393 in `testdata/level7`.

`Roster.Raised` again stood for two things. A retried order goes by it to get the body of its first attempt, which must mean the raise to level 7 and not the latest one. `RecordedAfter` now keeps that.
