# Pauses that followed the lead cost an election each

**Found** by a tester (a model): `short-pauses-cause-a-storm-of-elections`. Five of 24 benchmark clusters also had an election that nobody had asked for.

**How it showed.** Twenty pauses of 200 ms cost twenty elections. A first pause of 35 ms could cost one, and so could one of 700 ms on disks that take seconds.

**Cause.** The followers waited 40 ms. They learned only from pauses that were near that, or that they had had themselves.

**Fix and cost.** [They wait 280 ms, and learn from any second pause](../silence.md). On slow disks they wait a whole sync, up to 1 s less the round trip.

**Tests.** `TestAFirstShortPauseCostsNoTerm`, `TestPausesThatFollowTheLeadSoonCostNoTerm`, `TestAPauseOfUnderASecondCostsNoTermOnSlowDisks`.
