# A store that refuses half of all requests is now and then underused

**Open.** **Found** by a developer (a model) who looked for tests that fail now and then.

**How it showed.** `TestAStoreThatRefusesAShareAtAnyRateIsStillUsed` failed at a share of one half. It runs in simulated time, but the order of its goroutines decides which request is refused.
With `GOMAXPROCS=32` on four cores it failed in 36 runs of 241. With `GOMAXPROCS=1` it failed in none of 276, which had only a few distinct outcomes.
A poor run gets as few as 3,554 reads through, where 11,293 are demanded, or fails 25 to 62, where about 14 are allowed.

**Cause.** It was not traced. The limiter probably takes too long, by bad luck, to find that slowing down is futile.

**Tried.** Without the cut of an unused limit, which is the limiter's only change since the last release, it failed in 24 runs of 157. No fix was tried, for want of time.
Running the test on one processor would have hidden the bug.

**Test.** That test is unchanged, and so fails now and then. Commit 4ffc1fe7 played the share of one half 15 times, and failed only if over 12 plays missed the limits, as 9 of 30 did in a trial.
That was weaker, and was taken out.
