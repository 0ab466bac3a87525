# A store that shared the writers' wrong clock made retention run fast

**Found** by its authors, who [wrote it down](../time.md) as a limit. A later review (by a model) showed that it need not be one.

**How it showed.** With the writers' and the store's clocks all ahead, as on one machine or behind one time server, rows expired a second early for each second that it lasted.

**Cause.** The bucket's clock vouched for time that no leader had counted, so two sources could be one.

**Fix.** Only elapsed time vouches. Each writer adds its monotonic time to the last destructive time that it saw, and says the sum in its pulse. So elections, rolling restarts and a lost majority are still made up.
The state machine is the same: only the source of one field of the tick has changed. The bucket's clock serves the first tick alone.

With that alone, the recorder found retention 6 s late for good after it had killed all five writers for 6 s. So a writer also notes in `boot.json` when its machine booted, by destructive time. After a
restart within the same boot, the machine's uptime vouches for the gap.

If all clocks are fast at the founding, destructive time starts ahead and cannot go back, so rows went on expiring early after the clocks were put right. The leader now plans
by the earlier of destructive time and the writers' clocks. That also undoes a wrong `confirm-clock`.

**Cost.** What no writer's machine ran through, such as a power cut on all, waits for `keelson job confirm-clock`. Retention and the sweep run late by that much, ids are remembered that much longer, and
`clock_behind` says so from 15 minutes on. Late retention costs space, and early retention costs rows.

**Tests.** `TestClocksThatJumpWithTheBucketsGainNoDestructiveTime`, `TestAnOutageThatAWriterLivedThroughIsMadeUp`, `TestAnOutageThatTheMachineRanThroughIsMadeUp`, `TestAFastClockThatWasConfirmedExpiresNothingOnceItIsPutRight`.
