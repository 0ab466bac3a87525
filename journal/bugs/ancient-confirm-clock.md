# Confirming an ancient time stopped every change

**Found** at e50b777 by a tester (a model) of limits: `confirm-clock-with-an-ancient-time`.

**How it showed.** After `keelson job confirm-clock 1700-01-01`, every id was "older than the id horizon", across restarts.

**Cause.** A subtraction overflowed, and put destructive time and the horizon before 1970. A snapshot of that state could not even be loaded.

**Fix.** No node proposes such an order, and at level 4 it changes nothing. A cluster that is stuck recovers by itself once this build leads. Level 3 is frozen, so there the leader does it with two ticks that
the old rules accept: one to 1 ns after 1970, and one to the present. Going through zero, which restarts the clock, would have left a countdown whose end overflows, and ended every grace. A time in
the first minutes of the range wraps the horizon to 2262, which no tick of level 3 moves back. The first tick of level 4 does.

**Cost.** Every grace begins again.

**Tests.** `TestAnAncientTimeConfirmsNothing`, `TestAClockThatAnAncientTimeHasWrappedIsMended`.
