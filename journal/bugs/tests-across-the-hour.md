# End-to-end tests failed when the hour turned

**Found** by CI, in a test that began at 12:59:58.

**How it showed.** `TestUnfinishedMaintenanceOpensFromAReleasesCheckpoint` saw erased points, and a frozen window that took more.

**Cause.** `hoursAgo` read the clock at each call. The test wrote its points at 09:00, and seconds later deleted from 10:00 on. The product was right.

**Fix.** The tests read the hour once. No assertion changed.

**Cost.** None.
