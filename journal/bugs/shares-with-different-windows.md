# A corrected table that was read in shares counted points twice or never

**Found** by a tester (a model): each of 800 fields had 12,949 to 14,067 of its 13,633 points, on four readers of seven.

**Cause.** To spare a repair, each share chose a width by which it divided time. The hash that picks a share's rows took in that window, so shares of different widths overlapped and left gaps.

**Fix.** A query's shares go by the series alone. A rollup's still go by the window too, since all of its shares have the same one, and one series may have too many.

**Cost.** None.

**Test.** `TestEveryWayOfCountingAgreesWithAMapOfPoints`, whose series are long, corrected and of very different sizes, and `TestTheWaysOfCountingCatchPlantedBugs`.
