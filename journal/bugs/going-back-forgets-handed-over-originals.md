# Going back forgot the erased rows of handed-over originals

**Found** by a tester (a model).

**How it showed.** After a restore to before a `--delete-originals`, the repeated delete was called `erased` while the original stayed in the bucket. If the delete had still been pending, a second adoption brought its rows back.

**Cause.** The restore remembered only kept originals. It took the others to have been deleted, which the restored cluster would never do.

**Fix.** It remembers both kinds, and the delete waits until the operator has deleted them. One that was still live counts as kept from then on.

**Cost.** At level 5 no span is known of one that had left the catalog, so every later delete of its table waits for it.

**Test.** `TestARepeatedDeleteWaitsForWhatALostHistoryHandedOver`.
