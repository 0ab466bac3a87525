# A window that missed its turn waited for a whole backfill

**Found** by a tester (a model): `window-that-missed-its-turn-waits-for-the-backlog`.

**How it showed.** After 7 s with no majority, the windows that had fallen due meanwhile landed behind 30,000 old ones.

**Cause.** Only the newest due window was live. The others joined a backlog that is made in order of time.

**Fix.** A window that was dirty before it closed, and still is, comes right after the newest. The state already has that time, so the rule holds across a change of leader and for an outage of any length. After its minute such a window heads the backlog, and no longer takes the room of the live ones.

**Cost.** A turn looks back over up to 1,024 dirty stretches. A missed window behind more than those moves up as they land.

**Test.** `TestWindowsThatMissedTheirTurnGoBeforeABackfill`.

**Left open.** In [the check of the last build](../last-build.md) the case passed only now and then. On a busy machine the windows landed after 8.2, 11.6, 11.8 and 15.5 s, where the limit is 10, and after 1.8 s with no pause.
At a load of 240 to 320 they took from 8 s to over a minute, and 21 s with no pause. So both the pause and a shortage of CPU play a part, but nobody traced where the time goes.
In one run the leader's write of the head timed out 11 s after the return. The tester guessed that the backlog's reads fill the case's own proxy of the bucket. The test above passes, and no test in the project shows this.
