# A promotion obeyed a receipt from beyond its state

**Found** by the simulator, in seed 13 of `TestStandbys`, before any release had it.

**How it showed.** A promotion at index 364 repeated the delete of index 375.

**Cause.** Two fixes met. The mirror's sweep had begun to copy receipts, also later ones than the standby's state, and a promotion had begun to read receipts as a restore does. It could have repeated a delete without its undo.

**Fix.** A promotion reads no later order, and the mirror copies no receipt from beyond the state that it copies for.

**Cost.** None.

**Test.** `TestAPromotionObeysNoReceiptFromBeyondItsState`.
