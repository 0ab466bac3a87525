# An undone delete kept a name that had been erased

**Found** by a tester (a model): `undone-delete-keeps-an-erased-name`.

**How it showed.** `history` showed the name after the erasure's own entry had become a hash.

**Cause.** Only an erased delete was hashed, and an undone one never is erased.

**Fix.** The leader also has each undone delete hashed that shows an erased value, whichever came first. The command is the old one, so this holds at level 7.

**Cost.** A look at the history in each turn, once something has been both erased and undone.

**Test.** `TestAnUndoneDeleteForgetsANameThatHasBeenErased`.
