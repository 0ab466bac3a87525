# An undo stopped the standby until it was listed

**Found** by a tester (a model): `undo-stops-the-standby-until-it-is-listed`.

**How it showed.** A large standby took nothing for 8 s after an undo.

**Cause.** An undo of level 6 lists files again with no edit, and the mirror took every undo for such a one. An adoption also read the whole catalog again.

**Fix.** Both ask whether the state can have had such an undo, which needs nothing new in it. To ask the history was tried, but that records both kinds alike.

**Cost.** None.

**Test.** `TestAnUndoNeedsNoListing`.
