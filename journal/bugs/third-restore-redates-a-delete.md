# A third restore took a repeated delete for a new one

**Found** by `TestManyRestores`, at seed 8005457.

**How it showed.** A point that was written after a delete, and that no backup had, was erased by `take-back` after the third restore.

**Cause.** The first restore repeated the delete, so the state had it at that restore's index and time. The second knew its true place from the first report, saw that no object had to heed it, and left it out of its own.
The third read only the second report, and believed the state.

**Fix.** A report keeps every delete that a state remembers in another place than its own.

**Cost.** Longer reports, by at most the orders that a state remembers.

**Test.** `TestKnownRestores`.
