# A store that refuses a share of all requests is now and then underused

**Found** by a developer (a model) who looked for tests that fail now and then. The last release's limiter differs only by one cut, and without that it fails as often.

**How it showed.** `TestAStoreThatRefusesAShareAtAnyRateIsStillUsed` failed at a share of one half, in 36 runs of 241. It runs in simulated time, but the order of its goroutines decides which request is refused.
One processor does not fix that order: 3 runs of 120 failed there. In 200 seeds each, no play was poor at a share of 0.02, 3 were at 0.1, 8 at 0.25 and 37 at 0.5.

**Causes.** Traces of the limiter show the first. The second is read from the code, and fits the traces.

1. The limiter finds that slowing down is futile by comparing the share since the limit with the half second that set it. That sample was picked for its refusals, and may lie three deviations from the truth.
   Nothing then ever resembles it, and the limit sinks to a few requests a second for the minute that it lasts. The worst play got 1% of its reads through.
2. At one half, a run of failed repeats now and then empties the budget for repeats. All readers then wait for its refill, none is answered for 2 s, and all 30 fail.

**Tried, and not kept.** Both attempts were at the first cause, and neither ended it.

| Attempt | Slow plays at one half |
|---|---|
| None | 24 of 240 |
| Call it futile after a cut to a twelfth, if the share is within a quarter | 12 of 240 |
| Let shares within a third resemble each other | 10 of 320, and still 5 of 320 each at 0.1 and 0.25 |

Both loosened the comparison, and left the cause as it was picked.

**Fix.** A model of the limiter alone, with 500 or 1,000 seeds for each share, showed what each step gains. It counts the minutes in which under 62% of the requests were sent.

| Step | At 700 a second, at one half | At 100 a second, at the worst share |
|---|---|---|
| None | 37 of 1,000 | 164 of 1,000 |
| Sum the samples with no limit while they agree, and set a limit by that sum | 0 of 500 | 7 of 500 |
| Test a limit that has sunk to a third, if half of the share is left | 0 of 500 | 7 of 500, with a better worst minute at most shares |
| Add the first second under a limit to its cause, and keep what a test has shown | 0 of 500 | 1 of 500 |
| Take a share that stays the same while a tested limit triples as proof too | 0 of 500 | 0 of 500 |

The last step is the second sample at the full rate. Without it a test lifted the limit, and the next sample set it again for 10 s.

With the first two steps, the second cause still failed 15 plays of 60 at one half. A refused repeat now gets three quarters of its cost back while the store is known to work.
The first try gave that only once a limit had proved futile, and 1 play in 60 still failed, probably in the 10 s before that. So it also holds under a limit, which bounds the repeats anyway. An outage ends it within one sample.

**Test.** `TestAStoreThatRefusesAShareAtAnyRateIsStillUsed` plays shares of 0.02, 0.1, 0.25 and 0.5 in 60 seeds each, with its first limits. A hash of the reader and its attempt decides each refusal.
At one half, the worst of 120 plays got 73% of its unhindered reads through, and 10 failed, where 60% and 15 are the limits.
