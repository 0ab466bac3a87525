# A delete was `erased` while a later copy held its rows

**Found** at e50b777 by a tester (a model): `erased-while-a-refused-swap-holds-the-rows`.

**How it showed.** Another database read a file, a delete dropped it, and the copy was uploaded 6 s later. Its swap was refused. For 15 s the delete was `erased` beside that orphan.

**Cause.** An erasure waited only for orphans whose ids were older than its finish. But its old objects can be read, and copied, until their grace ends.

**Fix.** A pass of the sweep vouches only up to the first upload that it can neither place in the catalog nor condemn yet. An erasure needs a pass that vouches for
the end of its grace, or of its id horizon if that is later. The leader works this out, so it holds at level 3 too.
To wait a further horizon in any case would have doubled every erasure. To note the ids of refused swaps would have missed a copy that is never offered.

**Cost.** An upload that is abandoned within a delete's grace, in any table, holds it up until it is gone: with the defaults, up to 47 minutes after the delete.

**Test.** `TestNoDeleteIsErasedWhileAnUncommittedCopyHoldsItsRows`.
