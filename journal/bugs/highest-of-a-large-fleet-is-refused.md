# The top five of a large fleet were refused for their size

**Found** by a tester (a model): `top(kw, turbine, 5)` over 70,000 series had "over 200000 rows".

**Cause.** The search for the time of each extreme asks for at least three rows of each group.

**Fix.** It searches at most 33,333 groups at once.

**Cost.** It reads the files again for each such batch.

**Test.** `TestTheHighestOfALargeFleetIsFound`.
