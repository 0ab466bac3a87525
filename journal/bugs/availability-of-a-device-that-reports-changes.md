# The manual's advice for devices that report changes gave no time at all

**Found** by a tester (a model): three turbines that ran for most of a day got 0 hours.

**Cause.** The function does as it is defined. The page said to begin a step early, which seldom reaches the last change, and did not say that the time after the last point is dropped too.

**Fix.** The page says that the range must reach the change before and the change after, or the device must also report at fixed times.

**Cost.** None.

**Test.** None, since no code changed.
