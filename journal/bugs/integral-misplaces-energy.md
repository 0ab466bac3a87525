# `integral` split series, and put the energy of a gap into one hour

**Found** by a tester (a model), from public reports: `energy-by-turbine-splits-each-series` gave six series for three, and `energy-of-a-gap-lands-in-one-hour` 300 kWh in an hour at 100 kW. InfluxDB has both faults, so the comparison with it passed.

**Cause.** InfluxDB's reducer closes only the step of the previous point, and holds each series' last step until all input has ended.

**Fix.** Keelson computes it, one series at a time. The line between two points is cut at each edge of a step, in either order of time. Leaving a gap's steps empty was the other option, but the steps would then not add up to the total.

**Cost.** The steps within a gap count towards the limit on filled steps.

**Tests.** `TestAnswersThatInfluxDBsEvaluatorGetsWrong`, `TestAnswersMeanWhatTheManualSays`. The comparison with InfluxDB no longer sorts Keelson's series.
