# InfluxQL's arithmetic on integers wrapped around

**Found** by a tester (a model): `04-difference-of-unsigned-fields-wraps` and `03-spread-of-large-integers-wraps`.

**How it showed.** For unsigned fields, `rx - tx` and `last(rx) - first(rx)` gave about 1.8e19 in place of a small negative number, and `WHERE rx - tx < 0` never held. Signed overflow wrapped too.
A `spread` past 2^63 was negative under `::integer`, and rounded under `GROUP BY time`. Twins that the fixer found: `fill(-1)` in an unsigned column, `rx / -8`, `rx = -1`, and `abs` of the least integer.

**Cause.** An earlier fix made the functions exact, and left operators to InfluxDB's library, which computes in 64 bits. Its exception for a value that has outgrown its column's type named only `sum`.

**Fix.** `arithmetic.go` walks columns and conditions, and computes with integers exactly. The library still does each other operation. The exception covers `spread`.
A quotient of unsigned integers in a column is now a float. Otherwise `(rx - tx) / 8` would have kept its fraction only where it is negative.

**Cost.** Operators allocate more. That was not measured. The quotient differs from InfluxDB's, and the manual says so.

**Left.** The library folds arithmetic on nothing but constants, in 64 bits, and the manual says so. A signed and an unsigned field in one operation still need a cast, as in InfluxDB.

**Tests.** `TestArithmeticOnIntegersNeverWraps`, `TestASpreadOfIntegersMayOutgrowItsType`.
