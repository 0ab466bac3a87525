# Fast clocks printed a deadline that was not kept

**Found** by a tester (a model).

**How it showed.** Most clocks were ten minutes fast at a drop. Once they were right, `history` offered 572 s more, and the undo was too late.

**Cause.** The deadline went by the wall clock at the order, and the objects by elapsed time.

**Fix.** The leader collects nothing that was buried after such an order until its deadline. To print destructive time instead would give a deadline in the past after every long outage, which looks the same from inside.

**Cost.** Deletion waits for up to an hour more. Clocks that are further ahead still print a time that is not kept, and so does level 5, which does not record an order's destructive time.

**Test.** `TestADeadlineThatFastClocksHaveGivenIsKept`.
