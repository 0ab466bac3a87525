# A window that missed its turn waited for a whole backfill

**Found** by a tester (a model): `window-that-missed-its-turn-waits-for-the-backlog`.

**How it showed.** After 7 s with no majority, the windows that had fallen due meanwhile landed behind 30,000 old ones.

**Cause.** Only the newest due window was live. The others joined a backlog that is made in order of time.

**Fix.** A window that was dirty before it closed, and still is, comes right after the newest. The state already has that time, so the rule holds across a change of leader and for an outage of any length. After its minute such a window heads the backlog, and no longer takes the room of the live ones.

**Cost.** A turn looks back over up to 1,024 dirty stretches. A missed window behind more than those moves up as they land.

**Test.** `TestWindowsThatMissedTheirTurnGoBeforeABackfill`.
