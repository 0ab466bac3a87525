# The way back from an upgrade undid erasures in rollups

**Found** at e50b777 by a tester (a model): `way-back-revives-an-erasure`, `way-back-revives-erased-rollups` and `way-back-repeats-a-drop-in-part`.

**How it showed.** 18 of 18 erased points were back in a rollup, and a dropped table filled again. Both were listed as applied.

**Cause.** Below level 3 a delete succeeds without reaching a frozen window, and there is no drop. Its stand-in left the table's own rollup and retention standing.

**Fix.** At those levels the restore orders the delete on each table that it had reached, by whole windows. Before a drop it clears the rollup that fills the table, and its retention. A cut window that cannot be made again is named.

**Cost.** None.

**Test.** `TestTheWayBackKeepsWhatLaterLevelsErased`.
