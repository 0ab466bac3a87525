# Fast clocks printed a deadline that was not kept

**Found** by a tester (a model).

**How it showed.** Most clocks were ten minutes fast at a drop. Once they were right, `history` offered 572 s more, and the undo was too late.

**Cause.** The deadline went by the wall clock at the order, and the objects by elapsed time.

**Fix.** The leader collects nothing that was buried after such an order until its deadline. To print destructive time instead would give a deadline in the past after every long outage, which looks the same from inside.

**A second fix.** Clocks that were over an hour fast still gave a time that was not kept. What tells them from a long outage is that they are later set back. That tick now gives each order an [extension](failed-undo-loses-its-objects.md) up to its deadline, if that is at most a week away. For one that is further, `history` shows the time that is really kept. And the command prints the deadline by its own clock if the writers' are ahead of that, which also works at level 5, and while the clocks stay fast.

**Cost.** Clocks that were days fast at an order put off all deletion for as many days. Level 5 does not record an order's destructive time, so its `history` still shows too late a deadline once the clocks are right.

**Test.** `TestADeadlineThatFastClocksHaveGivenIsKept`, `TestADeadlineOfClocksThatAreDaysFastIsKept`, `TestADeadlineThatCannotBeKeptIsNotShown` and `TestADeadlineIsPrintedByTheCallersClockIfTheWritersAreFast`.
