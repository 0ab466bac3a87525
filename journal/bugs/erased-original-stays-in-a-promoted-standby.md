# An erased original stays in a promoted standby

**Who found it.** A tester of the standby.

**How it showed.** An adopted file was erased shortly before a move. The delete said `erased`, and the whole original stayed for good under `_keelson/originals/`.

**The cause.** The old bucket's collection had made the state forget the key. Only the mirror's sweep looked outside the cluster's own prefixes.

**The fix.** From level 8, the first pass after a move lists the whole prefix. Besides its usual orphans, it takes the carried originals that no file needs, and the objects whose ids and dates are from before the promotion, when only a mirror wrote there.
They get tombstones like any orphan, so that a hold keeps them. To list at the promotion itself would have made that take minutes.

A tester showed the same below level 8, which has no place for a move. There the promotion does it at once, in the old records: see `garbage/level7_move.go`.

**The cost.** One listing of the whole prefix. Until then, no older object whose name is an id can be adopted.

**The tests.** `TestTheFirstPassAfterAMoveTakesWhatTheMirrorHasLeft`.
