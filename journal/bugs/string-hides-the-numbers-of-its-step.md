# A string at the end of a step hid its numbers from `first` and `last`

**Found** by a tester (a model): `02-a-string-hides-the-numbers-of-its-step`.

**How it showed.** With `kwh="error"` as the last point of a minute, `difference(last(kwh))` and `last(kwh) - first(kwh)` had no value for that minute, and `last(kwh) * 2` was refused. The same statements over raw points were right.

**Cause.** The planner picked the string as the step's last value, and the evaluator then dropped it as no number.

**Fix.** Such a call gets a read of its own, with `Aggregation.SkipsTexts`, if its field has both strings and other values. Raw strings are then skipped, and so are windows of nothing but strings, which are those with no sum.
A window that ends with a string and has numbers is read from its raw points, as before. The flag is a part of the cache's key.

**Not done.** Reading raw points for every field with a string would have had one stray line refuse all expired ranges. Skipping only raw strings would have planned again for each window of a long run of strings.

**Cost.** For such a field, one more read if the statement has other calls too, and the rollups' sums are decoded. An expired window with numbers that ends with a string still has the query refused.

**Tests.** `TestAStringHidesNoNumberOfItsStep`, `TestAStringCostsOnlyTheExpiredWindowThatItEnds`.
