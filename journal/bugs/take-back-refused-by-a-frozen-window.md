# One frozen window kept a whole merge out

**Found** at e50b777 by a tester (a model): `take-back-leaves-rows-beside-a-frozen-window`.

**How it showed.** 0 of 40 points returned from a backup that was not held, though one object had them all.

**Cause.** The backup's files had been merged and deleted, so their windows froze. The door refuses a file that touches such a window anywhere.

**Fix.** From level 4 a change can say that its rows are taken back. They then go into their table, and the frozen window is no longer called whole, until `policy reopen` counts it again. Below that level the object is cut at the frozen windows, and the rest is named.

**Weighed.** To reopen those windows unasked would shrink the rollup if one merge were damaged.

**Cost.** One byte in each change of level 4.

**Test.** `TestAFrozenWindowKeepsOutNoMoreThanItMust`, `TestManyRestores`.
