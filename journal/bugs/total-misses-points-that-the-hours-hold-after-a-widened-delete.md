# A total missed points that the hours held after a widened delete

**Found** by a tester (a model): `total-misses-points-that-the-hours-hold-after-a-widened-delete`.

**How it showed.** With hours and days side by side, one range counted 444 points by the hour, and 288 in all. The leader also removed the name of a field that only those hours had (`field-that-a-rollup-holds-is-forgotten-after-a-widened-delete`).

**Cause.** A widened day stood in unless the finer tables were whole in all of it. The test of histories let answers lack any point near a widened delete, so it saw nothing.

**Fix.** A widened window stands in only where no other table can hold its missing points. The test no longer has that excuse.

**Cost.** Where neither has all points, the query is refused.

**Tests.** `TestAWidenedDayHidesNoHours`, `TestANameStaysWhileTheHoursBesideAWidenedDayHaveIt`.
