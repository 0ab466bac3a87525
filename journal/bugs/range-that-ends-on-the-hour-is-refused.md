# A range that ended on the hour was refused

**Found** by a tester (a model): `range-that-ends-on-the-hour-is-refused`.

**How it showed.** Grafana includes a range's end. With points on round times, every total was refused after expiry. So was `time >` a round start. This came with the fix for cut windows.

**Cause.** A cut window could only be taken or left whole, for all series at once.

**Fix.** Each series' row is clipped by its first and last points. An included end takes the first point, and an excluded start takes all but that.

**A fault of this fix,** found by a tester (a model). Taking the only float out of an older window's rounded sum left 0.999 for the integer 1, which was shown as 0. That remainder is now rounded (`TestIntegersThatAreLeftOfARoundedSumAddUpToAnInteger`).

**Cost.** After an excluded start, `first` is still refused. So are a `min` or `max` that the excluded point may have set, and a sum of floats that it outweighs a thousandfold.

**Test.** `TestARangeMayIncludeItsEndOrExcludeItsStart`.
