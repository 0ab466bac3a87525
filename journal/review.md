# A review of maintenance, state, engine and server

Done by reading, by a model that wrote none of it. Each fault below, but for the engine's, was shown here by a test that failed before its fix.

| Fault | Fix | Test |
|---|---|---|
| **A chain lost rows.** With raw → minutes → hours, retention of `minutes` waited only for its own rollup. It froze an hour whose last minute had yet to arrive, so the hour stayed too small for good. | Retention waits for every rollup that feeds the table. | `TestRetentionInAChainWaitsForTheRollupThatFeedsIt` |
| **A new rollup stopped ingest.** On a table that kept less than one window, it found the present window frozen, and every write was refused until the window ended. | A window is frozen only if it has a rollup to protect. A policy that would still freeze the present is refused. | `TestANewRollupTakesAWindowThatHasBegunToExpire`, `TestAWiderWindowThatWouldFreezeThePresentIsRefused` |
| **The sweep could condemn a key that was then registered.** It compared an id with the horizon in nanoseconds, and a commit did in milliseconds. | Both count milliseconds. | `TestNoKeyIsBothCondemnableAndRegistrable` |
| **A client's swap brought expired rows back**, and with them overwritten values. | A removal carries its expired spans, and apply checks them as it does pending deletes. | `TestAClientsSwapDoesNotUncoverExpiredRows` |
| **After a restore, one late point replaced the rollup of lost raw data**, and a delete erased it. | A restore freezes those windows. | `TestARestoreKeepsTheRollupOfRawDataThatIsLost` |
| **An object that could not be deleted went silent.** The next batch that succeeded cleared its alarm. | The parked job follows its tombstones. | `TestAnObjectThatCannotBeDeletedStaysParkedUntilItGoes` |
| **A delete that was never attempted raised no alarm**, as under a leader that cannot pass the gate. | The problem `delete_late`, after an hour. | `TestProblems` |
| **Good points were answered 400 or 422**, which clients drop, when the cluster was halted or the writer's clock was wrong. | The engine's author changed the answer to one that is retried. | in package `engine` |
| **A watch on a cut-off node passed for a quiet table.** | It ends with `stale` after 30 s, and the client moves on. | `TestAWatchOnACutOffNodeSendsWhatItHasAndEnds` |

Two more had no failing test. A node that was opened and never run could not be released, so it has `Close`. The later pages of a listing
aged their label from just after the read, so a pause between the two would have understated it.

## Judged to be limits

- **A backfill into a frozen window**, after retention is lengthened, is saved and not rolled up. Adding it to the rollup counts a re-sent
  point twice, and replacing the rollup erases a good one. Refusing it would forbid what lengthening is for, and the stale-leader scenario
  does exactly that backfill. It is no longer silent: the policy counts such files.
- **Apply does not check that an orphan is not live.** The leader finds the key unknown and barred in one view of the log, and a barred key
  never becomes live, so a second check could find nothing. That argument had the gap of one millisecond above.
- **Seals go after 30 days.** A later write makes only an orphan: its job is closed and its id is past the horizon.
- **A reader's key can forward any client change.** Any node takes changes, so any node vouches for its clients. It cannot open or end a
  leader's job: apply refuses that (`TestAnotherNodeCannotActAsTheLeader`).
- **A table that has ever expired a file or held rollups keeps one of the 16,384 places** for tables with policies. Its record is what
  protects the rollups if a policy is set again.
- **A write that got no answer may land late** and win. It is concurrent with all that follows, and line protocol has no id to order it by.

## Two fault tests that their author had changed

`TestAnObjectThatCannotBeDeletedBlocksNoOther` is as strict: it exempts only the keys of checkpoints, and still demands an exact count.

`TestAnotherCompactorTakesOverAfterTheLease` accepted any error for the late call. Its late landing was in fact answered "outcome no longer
known", because the lease outlasts the test's horizon, so the refusal of a closed claim was never reached. It now has a case that reaches it,
demands the exact answer in each case, and checks that the inputs and the abandoned output leave the bucket. The system passed unchanged.

# A review of level 3's rules and of the restore

Again by reading, by someone who wrote none of it. Each fault but the hash's had a test that failed before its fix. The random histories had passed
all of them, mostly because the model had been given the same excuse as the product.

| Fault | Fix | Why the histories missed it |
|---|---|---|
| **A restore erased a rollup.** A table was dropped after the backup, in which its rollup still stood and so refused the drop. The restore fell back on a delete of all time, which reaches every rollup, and said that one "may still count" the rows. | It clears the rollups and drops, or changes nothing and says so. | Whatever a restore reported as not applied in full, the model let go either way. It no longer does for a drop. |
| **A restore repeated only 1,024 deletes of a table**, the limit on those that are pending. A week of erasures can pass that. | The limit is lifted while it repeats them. | No history has more than 90 steps. |
| **A reopen of a middle tier** emptied the tiers above and called them whole, while the raw table held every point. | Only a raw table is reopened. | The model freed those points. It now rejects the order. |
| **A new rollup called 29 of an hour's 60 points whole**, where its source had expired in mid-window. So did a reopen of part of such a window. | The window is short, as are those whose points only a table further down holds. | The model forgets a point once it has expired. It still does: only `rules_test.go` holds this. |
| **A table that was dropped and rolled up again refused today's points** as past the retention, if that was shorter than a window. The drop freezes all time, and the cutoff skipped any frozen window. | The cutoff asks what the door asks. | The model allows any refusal near a drop. |
| **A delete was called erased while an orphan held its rows.** `hold-sweep` spares the orphans of a pass, and the pass still counted once their tombstones had gone. | Holding forgets such passes, and a new prefix forgets all. | No history holds the sweep. |
| The same, when an orphan's 32-bit hash met a live file's: one in 430 at 10 million files. | 64 bits, for 40 MB more on the leader during a pass. | Too few files. |

For the half-expired window there were three choices. Starting at the next window drops points that the source still holds. Leaving it is the fault.
Marking it short stops `wholeUntil` there for a query of all time, as `--from` already does above a middle tier. That would pin the figure in
`keelson policy` for most rollups that are added to an old table, so that figure now counts from the first whole window.

**Taking back undid a correction.** It gave a fresh file a version above all that a merged file carries. A large file is not merged with small ones, so once
the correction's own object had gone, the old value won. The report now has each object's index from the newest checkpoint. No history takes back.

# A second review, after the data path was rewritten

Reading the folds, the kernel's proof, the readers' cache, flushes and merges into stripes, and the quiet watches found nothing. The search did:
5,993 fresh histories (34 core-minutes) gave five failures, none before the 1,544th. Runs of a few hundred seeds had all been clean, and say little.

| Failure | Whose | Fix |
|---|---|---|
| **A row that lacked points was called whole.** A window was short, the rollup's own retention took it and forgot that, the retention was lengthened, and a late point made it again. | The product's | Such a window is set aside as lapsed, and is short again once it has rows. |
| **An upper tier shrank.** A middle tier lost a file, and the raw table lost the same window before that was made again. One restore that lost both was right; two were not. `drop-file` takes the same path. | The product's | A window that is still owed counts as damaged when its source loses rows, so the tiers above freeze. |
| **A dropped table's foreign file refused the queries** of the table's next use, until it was removed. | The product's | A query passes over a file whose every row is hidden. |
| A new tier over a window that keeps a deleted point counted it too. | The model's | It inherits what its source may do. |
| A delete at level 1 did not reach a cleared rollup, whose window then froze. It was not called whole. | The old rules' | The model excuses that one case, and the manual says to repeat the delete. |

A second search found one more at its 3,500th seed: a rollup that began at level 2 over a half-expired window was called whole after the raise,
which now marks such windows as a new rollup does.

For the lapsed window there were two other choices. Freezing it as it expires needs no new record, but a top tier with a retention would then refuse
every backfill from before a middle tier's start. Working it out again from the source's expired spans cannot tell it from a window that has thawed.

**A restore now repeats a delete that named a rollup whose raw rows are back.** Deleting from the raw table instead would have reached sibling
rollups, and could take the very rows that the operator restored for. So it hides the rollup's rows and freezes those windows, as the expiry had.
If one is still to be made, freezing would lose the other series, so it names the delete and leaves it. A drop that waits for an owed window stays
named too: forcing it would leave deleted rows in the rollup for good, where repeating it a moment later loses nothing.

**Excuses that were too wide.** A rollup that began after any retention had run never had to become whole wherever retention reached later; now only
where it had reached by then. `Keep` freed every outdated point near any expiry; now only deleted ones in the rows of a lost file. A rollup that is
set again while empty could call a window whole without points that its source shows. The first attempt at that forgot the rollup's own retention,
and raised 4 false alarms in 600 seeds. The check for skipped windows took a run of any stripe for a run of all.
