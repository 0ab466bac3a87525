# A restore called a delete applied, though a window that it cut was back

**Found** by the model of points, at seed 7108241 of the histories with a vouch.

**How it showed.** A delete on a rollup cut a window whose row had expired, so nothing refused it. A restore brought that row back, and the report did not say so.

**Cause.** The restored state refused the delete. The restore then repeated it for the whole windows alone, and took that for all of it.

**Fix.** It names such a delete as not applied, with the window. The operator can repeat it with `--cut-windows`.

**Not chosen.** Widening it unasked would take points from outside its range.

**Cost.** None.

**Test.** `testdata/restore-repeats-a-delete-that-cut-an-expired-window.txt` in `internal/lab/history`.
