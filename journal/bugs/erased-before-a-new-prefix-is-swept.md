# A delete was `erased` before a new prefix was swept

**Found** at e50b777 by a tester (a model): `erased-before-a-new-prefix-is-swept`.

**How it showed.** A prefix was declared while the sweep was listing. The delete was `erased` for 26 s while an object there held its rows.

**Cause.** The order forgot all passes, but the open job still landed, and counted as a whole pass of the new territory.

**Fix.** A job of the sweep does not land if the sweep has been given an order since it opened. The leader checks that at every level, and from level 4 the log does too, which closes the moment
between the two. By the same mistake, a pass could begin while a collection from the time of a hold was sparing orphans, and take them for deleted. It now waits for that collection.

**Cost.** One listing is repeated.

**Tests.** `TestAPassThatBeganBeforeAPrefixWasDeclaredErasesNothing`, `TestASweepThatBeganBeforeAPrefixWasDeclaredDoesNotLand`.
