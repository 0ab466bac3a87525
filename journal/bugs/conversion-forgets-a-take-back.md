# A conversion forgot the points that awaited a take-back

**Found** by a tester (a model), who suspected it.

**How it showed.** A cluster at level 3 was restored, and converted before its `take-back`. It lacked 10 confirmed points, and `job release-sweep` let their objects go without a question.

**Cause.** Only level 4 marks a take-back that has yet to run, and the absence of that mark was read as its end.

**Fix.** The objects that an older restore left count until the sweep is released, so that command asks first.

The conversion now refuses too, and changes nothing, while such an object exists and the newest checkpoint holds the sweep. That was first thought impossible, since nothing shows whether that release's take-back has run.
But its runbook ends with the release of the sweep, which does show, and its take-back is safe to repeat.

**Cost.** A cluster that has run its take-back must also release the sweep first. A restored cluster at level 3 needs the bucket for its conversion.

**Tests.** `TestTheObjectsThatTheThirdReleaseMayNotHaveTakenBackAreCounted`, `TestNoConversionStrandsThePointsThatAwaitATakeBack`, and with that release `TestAConversionWaitsForATakeBack`.
