# The model of points excused too much

**Found** by a model that reviewed changed tests.

**How it showed.** After a restore, one point ahead of the clock excused every table from being whole up to its time, even a point that the restore had kept. The points to which a delete may have been widened could come and go freely,
so the model had missed [a real bug](late-point-in-a-widened-window.md).

**Cause.** Both rules were written to let the product's behaviour pass, and not from the manual.

**Fix.** A restore may doubt a later window only above the table whose points it gave up, and only from the first of those to the last. The manual says "where a point may have been given up", and a restore knows only files' spans.
A row that is called whole counts all or none of the points to which one delete was widened, as far as the raw table still shows them. The product passed both rules on all of the long seeds, unchanged.

**Left as it is.** The excuse for a window that is made again between expired rows is the manual's own rule. A restore that reports unlisted objects may still doubt all of the past, which `TestARestoreThatLosesNoPointLeavesThePastWhole` bounds.

**Tests.** The histories `restore-gives-up-a-forecast` and `late-point-in-a-widened-window`. Each catches a new planted bug.
