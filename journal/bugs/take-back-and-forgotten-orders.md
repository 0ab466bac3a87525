# Taking back went wrong after 10,000 orders

**Found** by a tester (a model): `second-take-back-revives-a-forgotten-delete` and `take-back-refuses-after-many-policies`.

**How it showed.** After a second restore, 20 erased points were back, unnamed. And once 10,500 policies had been set again, `take-back` refused for good, though nothing had been deleted.

**Cause.** The state remembers 10,000 orders. A restore read receipts only from its source on, but the objects that it carries over are older. Taking back read none, and took any forgotten order for a delete.

**Fix.** A restore reads the receipts since the last one, while that one's objects are held. Taking back reads those of forgotten orders, and refuses only if the state's record of deletes has one that it lacks, or is itself cut short.

**Cost.** Then each call lists the receipts.

**Test.** `TestTakingBackHeedsADeleteThatOnlyAReceiptRemembers`, `TestTakingBackRefusesIfAForgottenDeleteHasNoReceipt`.
