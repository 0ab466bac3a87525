# `take-back` passed over a damaged object in a folder that a rollup shares

**Found** by a tester (a model): `damaged-object-beside-a-rollup-goes-unnamed`.

**How it showed.** A table and its rollup had names of equal length with no ASCII letter, so their files shared a folder. A confirmed point's object was damaged. It was not named, and its window was called whole.

**Cause.** An object that could not be described was taken for a rollup's, which can be made again, if any table of its folder was one. A twin: a damaged object that had expired or was deleted was never named, though its rows were wanted back.

**Fix.** It is passed over only if it says that it is a rollup's, or its folder has no other table. A dead one is named if rows of such a table are wanted back.

**Cost.** An executor that keeps all tables in one folder, and does not name the table of a rollup's object, has those named too.

**Test.** `TestAnObjectThatCannotSayWhatItIsIsNamedWhereItMayHoldRawRows`.
