# Booleans among numbers were null in arithmetic

**Found** by a tester (a model): `05-booleans-among-numbers-are-null-in-arithmetic`.

**How it showed.** For the points `1i`, `0i`, `true` and `true`, `running * 100` gave 100, 0, null and null, so a mean over that subquery was 50 in place of 75. `last(running) * 100` was refused.

**Cause.** Only a function's input was converted to the widest type, and the library gives null for a boolean times a number. The refusal went by the steps' last values, which were all booleans.

**Fix.** In a column, a boolean of a field that has had numbers is 0 or 1 wherever a number is needed. A statement that the found types rule out is checked again, with the declared numeric type for each name of which only booleans were found.
So a field that never had a number is still refused, and `a | b` of booleans stays a boolean. In a condition each point keeps its own type.

**What the first fix broke.** It converted every boolean, on the wrong guess that arithmetic on a field of only booleans is always refused. A tester (a model) found that `abs(alarm)` was 0 in place of null,
so that `log10(max(*))` was refused as infinite. `up & 1` had changed too. Both are as in InfluxDB again.

**Cost.** None.

**Left.** A `last(running)` by itself shows `true` from the planner, and `1` over raw points that include a number. The planner reads only the last point, and a window counts booleans as integers.

**Tests.** `TestABooleanAmongNumbersIsZeroOrOneInArithmetic`, `TestAFieldOfOnlyBooleansIsNoNumber`.
