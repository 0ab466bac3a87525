# `spread` was refused though both bounds were kept

**Found** by a tester (a model): `spread-is-refused-though-max-and-min-are-kept`.

**How it showed.** `max(x) - min(x)` was answered after expiry, and `spread(x)` was not.

**Cause.** It asked for single points.

**Fix.** It is computed from the bounds.

**Cost.** None.

**Test.** `TestASpreadIsReadFromARollup`.

**What the fix got wrong.** A tester (a model) found that the spread of 10 and 13 was 6 if two sources named the table, as overlapping patterns do. The sources' values were added up, as counts are. They are all the same, so it now takes the greatest. `TestASpreadIsTheSameIfItsTableIsNamedTwice` failed without that.
