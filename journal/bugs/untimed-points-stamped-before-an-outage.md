# Untimed points were stamped with a time from before an outage

**Found** by a tester (a model): `untimed-points-are-stamped-before-an-outage`. The third release has it too.

**How it showed.** The majority returned after 18 s, and the first lines with no timestamp were stored 20 s before they were sent.

**Cause.** A writer corrects its clock when the cluster's is far from it. It took the last tick for the present, however old that was.

**Fix.** The correction changes only once the cluster's clock has run on for a second at a steady distance. Until that or a fresh tick comes, a write with an untimed line waits, and after 15 s gets 503.

**Cost.** A writer whose clock has just gone wrong answers its first untimed lines a second late. Lines that have a timestamp never wait.

**Test.** `TestAnOldReadingOfTheClustersClockStampsNoLine`.
