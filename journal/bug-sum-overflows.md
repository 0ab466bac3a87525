# A sum that overflows on its way is infinite, or not a number

**Found** by a tester (a model). **Not fixed, and not tried.**

**How it shows.** Two values of 1e308 and two of -1e308 sum to NaN, and not to 0.

**Cause.** Partial sums are doubles, and are stored so in rollups. A fix needs an exponent beside each, in the summing kernel and in the files' format.

**Test.** `TestASumThatOverflowsOnItsWayIsRight` is expected to fail.
