# `spread` was refused though both bounds were kept

**Found** by a tester (a model): `spread-is-refused-though-max-and-min-are-kept`.

**How it showed.** `max(x) - min(x)` was answered after expiry, and `spread(x)` was not.

**Cause.** It asked for single points.

**Fix.** It is computed from the bounds.

**Cost.** None.

**Test.** `TestASpreadIsReadFromARollup`.
