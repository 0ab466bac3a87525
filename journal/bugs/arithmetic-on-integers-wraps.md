# InfluxQL's arithmetic on integers wrapped around

**Found** by a tester (a model): `04-difference-of-unsigned-fields-wraps` and `03-spread-of-large-integers-wraps`.

**How it showed.** For unsigned fields, `rx - tx` and `last(rx) - first(rx)` gave about 1.8e19 in place of a small negative number, and `WHERE rx - tx < 0` never held. Signed overflow wrapped too.
A `spread` past 2^63 was negative under `::integer`, and rounded under `GROUP BY time`. Twins that the fixer found: `fill(-1)` in an unsigned column, `rx / -8`, `rx = -1`, and `abs` of the least integer.

**Cause.** An earlier fix made the functions exact, and left operators to InfluxDB's library, which computes in 64 bits. Its exception for a value that has outgrown its column's type named only `sum`.

**Fix.** `arithmetic.go` walks columns and conditions, and computes with integers exactly. The library still does each other operation. The exception covers `spread`.

**What the first fix broke.** A tester (a model) found both before any release.

- It made a quotient of unsigned integers a float, so `(status / 4) & 1` was null. It is an integer again. The operands' types decide that, and not their values, so `(rx - tx) / 8` drops its fraction at either sign.
- One negative value made a subquery's unsigned column a float, which rounded the others and refused `&`. Such a column now keeps the type that the subquery gives it, and each value its sign. `fill(linear)` across zero gives integers too.

**Cost.** Operators allocate more. On the first fix, over a million points on a busy machine, the tester measured 1.64 CPU seconds against 1.25 for `f > 100`, 3.9 against 2.4 for `i*8/1000+j > 100`, and 10.5 against 4.9 for a condition with 20 tests of a tag.

**Left.** The library folds arithmetic on nothing but constants, in 64 bits, and the manual says so. A signed and an unsigned field in one operation still need a cast, as in InfluxDB.
`::unsigned` of a negative value wraps, and `&`, `|` and `^` with an unsigned integer give an unsigned one.

**Tests.** `TestArithmeticOnIntegersNeverWraps`, `TestASpreadOfIntegersMayOutgrowItsType`, `TestAQuotientOfUnsignedIntegersIsAnInteger`, `TestASubquerysIntegersStayIntegersBesideOneThatOutgrowsTheirType`.
