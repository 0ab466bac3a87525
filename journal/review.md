# A review of maintenance, state, engine and server

Done by reading, by someone who wrote none of it. Each fault below, but for the engine's, was shown here by a test that failed before its fix.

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
