# One wrong date stopped the trimming

**Found** by a tester (a model): `one-wrong-date-stops-the-trimming-for-good`.

**How it showed.** After 3 s of a store's clock a year ahead, no later segment was trimmed.

**Cause.** The trim stopped at the first segment that seemed young.

**Fix.** A segment is old enough once any later one is.

**Cost.** None.

**Test.** `TestASegmentThatIsDatedAheadGoesWithALaterOne`.
