# A fleet's energy landed in the month before

**Found** by a tester (a model), with the manual's own statement and `tz()` west of Greenwich: January had February's energy.

**Cause.** A subquery with a step of its own made it in UTC. Each such month begins on the last local day of the month before, where the outer statement counted all of it.

**Fix.** A subquery with no zone takes that of the statement around it. Steps over those of a subquery in another zone are refused, unless they are the same in both.

**Cost.** It differs from InfluxDB on purpose.

**Test.** `TestAFleetsEnergyFollowsTheCalendarOfTheOuterStatement`, in six zones, from raw points and from a rollup.
