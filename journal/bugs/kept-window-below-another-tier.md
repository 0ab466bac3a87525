# A tier above a kept window was not named

**Found** by a tester (a model).

**How it showed.** `kept-window-below-another-tier`: two tiers went on counting deleted points, and one was named.

**Cause.** Only a tier that was itself frozen or cleared there was marked. The one above is made again, from the kept rows.

**Fix.** Replies, dry runs and `job deletes` name every tier that is made from a kept one. That is derived when it is read, so it holds at level 3 and for past
deletes. The model no longer skips all rollups once any is kept.

The model of points later found, at seed 7111193, that a rollup which was set after the delete was still left out. It is now named too.

**Cost.** A tier above that has no row in that window is named too.

**Test.** `testdata/kept-below-another-tier.txt` and `testdata/later-tier-above-a-kept-window.txt`.
