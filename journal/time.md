# Time, and the settings that destroy data

## What was wrong

The docs promised that a wrong clock deletes nothing. Destructive time followed the voters' clocks at up to twice the speed of time, which
only made the damage slow. With every writer's clock ten minutes ahead, on real processes:

| | Level 2 | Level 3 |
|---|---|---|
| A point in a table that keeps 50 s | Gone after 36 s | There |
| Writes, once the clocks are right again after 30 s | None for 25 s: the id horizon had run ahead | Saved at the first try |

Objects also went up to 0.19 s before their grace had ended, since a tombstone was stamped with the last tick's time. And the grace was
whatever the leader had been started with, so one writer with `--delete-grace 1s` cut everyone's 15 minutes short once it led.

## Two sources

Destructive time never passes the voters' clocks, and moves only as far as a second source agrees. Elapsed time under a leader is one. It
cannot account for outages, elections or the very first tick, so the bucket's clock is another, and an operator the third.

| Option | Why not |
|---|---|
| Elapsed time alone | Every election loses its gap for good, and a cluster that is founded under a wrong clock starts there. |
| Jump at once to what the voters and the bucket agree on | This was the plan. But `keelson dev`, and many a MinIO, shares the writers' clock, so two sources are one. A restore of an old backup would also apply its old retention before the operator could repeat the lost changes of policy, and an outage would expire the ids in doubt. |
| Catch up at twice the speed, but only as far as the bucket vouches | Chosen. It is never ahead of the old rule, and needs no new runbook. |

If the bucket does share the error, the old damage is back: a second for each second. Nothing inside the cluster can tell that from an outage.

**The bucket's time costs no request.** The first idea was a call that each writer makes every ten seconds, with a task and a timer. But every reply
has a `Date`, and writers write their witness each second anyway. A `Date` is rounded down, so it is a lower bound, which is the safe side. Keeping the
highest bound that the latest reply does not contradict tightens it below the header's one second.

## A grace is elapsed time

Any rule of the form "stamp + grace <= now" can be cut short, because now may gain on real time: by catching up, by `confirm-clock`, or when
slow clocks are put right.

| Option | Why not |
|---|---|
| Stamp one tick later | It cures the 0.19 s and none of the rest. |
| Stamp with a second clock that only sums elapsed time | Stamps would no longer be times. Lateness and backups' holds compare them with real ones, and every old tombstone would need converting. |
| One number for what the clock has gained, kept for a grace | It gains microseconds all the time, so the number would never be forgotten. |
| A few countdowns, each for the stamps before an instant | Chosen. About 32 run at once, so an object outstays its grace by up to a 32nd and two ticks. |

A countdown starts one tick late, and not on a term's first tick: only then is the removal known to have been saved. The random test found a
third case at its second seed. A confirmation between a removal and the next tick moved the clock past the stamp, the countdown began a tick early,
and an object went after 9.6 s of 10. The simulator used to check graces against the replicated clock, which is the thing under test. It now uses true time.

## Settings

| Option | Why not |
|---|---|
| An order, `keelson settings set` | The flags are documented, and would silently stop working after the first start. |
| Change when all voters agree | A founder with a short grace would keep it until someone noticed. |
| Each writer proposes its own | For the first second of a cluster the leader's would apply, or nothing could be collected while a voter was down. |
| Pulses carry each writer's, and the tick the longest | Chosen. A voter that has not been heard counts as asking for the cluster's. |

One writer can lengthen a setting by mistake. That costs space and delays erasures, and status names it. A backup's hold is in the log with
that backup, so it needs no setting. A window for undoing deletes would be one more field of `roster.Settings`.

## Left

A restore sets the id horizon by the clock of the machine that runs it. If that is fast, the engine's ids still work, since they follow the
cluster's time, but a client's own are too old until the difference has passed. Stores refuse requests that are 15 minutes off, which bounds it.
