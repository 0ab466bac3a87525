# Deletion stopped in silence once every clock was set back

**Found** by a developer (a model), as what [an earlier fix](time-stands-still.md) left.

**How it showed.** With the writers' and the store's clocks set back an hour, no grace, lease or hold ended and no delete was erased for that hour.

**Cause.** Destructive time never goes back, and never passed the voters' clocks. So it stood still.

**Fix.** While it is ahead of them it gains half of the time that both they and elapsed time say has passed. That is still two sources, and the clocks catch up. Rows expire by the earlier of the two times, as before.
At full speed the gap would never close, and a client's ids would stay too old for good.

**Cost.** Level 4. Until the gap has closed, leases, holds and the id horizon last twice as long. After a jump of more than the horizon, ids from a client's own clock are refused for twice as long as they were.

**Tests.** `TestDestructiveTimeGoesOnOnceEveryClockHasBeenSetBack`, `TestADeleteIsErasedOnceEveryClockHasBeenSetBack`.
