# `SHOW SERIES` took a reader past its memory

**Found** by a tester (a model): four `SHOW SERIES LIMIT 10` over 800,000 long series took a reader past 1 GiB.

**Cause.** It spelled and sorted a key for every series before it cut the page, and charged none of that.

**Fix.** The rows of a `SHOW` are charged with their text, and those behind the page are dropped as they come.

**Cost.** A `SHOW` with no limit that does not fit is refused with 429.

**Test.** `TestTheRowsOfAShowArePaidForAndKeptOnlyUpToTheirPage`.
