# A hold missed the files that fast clocks had named

**Found** by a tester (a model): `going-forward-loses-files-from-fast-clocks`.

**How it showed.** Going forward gave 0 of 900 points. A held backup lost them too.

**Cause.** A hold of an ended history keeps the keys whose ids are no later than its time, and that came from a clock.

**Fix.** The restore raises that bound over every key that the old history listed by the index of the hold. Only the first state of the epoch changes, so the fix holds at level 5.

**Cost.** One pass over two catalogs. Where clocks were ahead, such a hold also keeps new objects until true time has caught up.

**Test.** `TestHoldsOfAnEndedHistoryKeepFilesThatFastClocksNamed`.

The suggested fix was the highest time that the clocks had shown. The sweep lowers that again, so it is no bound.
