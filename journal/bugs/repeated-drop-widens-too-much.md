# A restore that repeated a drop took rows from the table's rollup

**Found** by the model of points, once it allowed no more than the guide does.

**How it showed.** A delete of one series is pending, and the series gets a later point, which is rolled up. A delete of another series cuts that window. A restore
to that moment repeats a drop, and the rollup lost the first series' later point.

**Cause.** `Forgo` takes a deleted series from each window that can no longer be made again. It did so for every pending delete that reached the window, even one that
had covered it, and so had nothing left to take.

**Fix.** Only a delete that cuts the window is widened.

**Cost.** None.

**Test.** The history `restore-repeats-a-drop-beside-a-slow-delete`.
