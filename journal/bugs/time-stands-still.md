# The cluster's time stood still behind a slow clock

**Found** at e50b777 by a tester (a model) of clocks: `untimed-points-overwrite-each-other`, `one-slow-clock-refuses-every-commit`, `slow-clock-shortens-a-backups-hold` and
`slow-clocks-stop-checkpoints-and-deletes`. Another found `untimed-lines-after-a-clock-is-put-right`.

**How it showed.** With one writer down and one clock slow, untimed points went round in a loop of 30 s, right clocks were refused and blamed, a hold was cut short, and jobs stopped with no failure.

**Cause.** In a bare majority, the time that a majority has reached is the slowest clock. Destructive time never goes back, so it waited, and ids, stamps, leases and holds all went by it.

**Fix.** The leader mends the reading before it enters the log, so the fix holds at every level. A voter that is down counts as having reached what any live one has, as far as the bucket's
clock or elapsed time agrees. Where those two agree with each other they overrule the voters. Both rules apply only to a reading that is 2 s slow, so that no drift of a monotonic clock can build up.

If the store's clock goes back too, time still waits. For that case stamps now follow the writers' clocks and not destructive time, and jobs take their ids from the time that the log accepts.
A writer keeps its correction of its own clock until that is far off. Rounding afresh each time flipped by 30 s on a clock that was 15 s wrong.

A third clock in the log, which never stands still, would have needed level 4, and a choice between the three at some forty places.

**Cost.** Retention no longer waits for slow writers if the store's clock and elapsed time are both past it.

**Tests.** `TestSlowClocksDoNotStopTheClustersTime`, `TestUntimedLinesOverwriteNoOther`.
