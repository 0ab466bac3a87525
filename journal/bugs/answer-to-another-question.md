# Expired time was answered for another range or step

**Found** by testers (models): a `mean` was 32.7 for 317.9, a `max` moved by 45 minutes, and a meter's `last - first` grew by a third, each with a warning that Grafana does not draw.

**Cause.** It was by design. A panel got the nearest range or step that had an exact answer. The test for values that grow with their step looked at each function, and not at the arithmetic between them.

**Fix.** No range is shortened for a value with no step. A wider step, and the time of a window for that of a `min` or `max`, need `Keelson-Nearest: true`, which the shipped data source sends. A column that joins a picked point with another value is never widened. An extreme that is its window's first point now has its true time.

**Cost.** Panels over expired time that had an inexact answer now show an error, until they send the header or get a round start.

**Test.** `TestAPanelOfExpiredPointsIsAnsweredForTheRangeAndTheStepThatItStates`. `TestEachTotalOfACutRangeIsWhatTheRawPointsGave` now compares the times too.
