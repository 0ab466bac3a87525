# The lead circled on a bucket that was slow and throttled

**Found** at e50b777 by a tester (a model) of overload: `lead-circles-on-a-slow-and-throttled-bucket`. Its twin, `TestLuckPassesNoTrialOnABucketThatThrottlesEveryone`, failed 4 runs in 600.

**How it showed.** Each request took 2 s, and half got 503, alike for all writers. The lead moved 9 to 18 times in 75 s.

**Cause.** A follower won the lead by getting through for 1.2 s. That was meant as a dozen calls, but on a slow bucket it is one. In a trial of maintenance, the leader owed a fixed share of the
follower's successes, which luck could deny it.

**Fix.** Each writer says in its pulse how long its luck could last: 12 of its calls if any has lately failed, and otherwise 4. It must do better for that long. A leader loses a trial only
if the two tallies are e^14 times likelier apart than together, and a run that needed second attempts counts as a failure too.

**What failed.** The likelihood ratio alone, with the rest of [the sweep's fixes](faults-of-the-lasting-seeds.md), left 18 handovers: no trial is involved in those.

**Cost.** Where calls take over 300 ms, a leader that alone has lost the bucket leads for up to four calls, in place of 1.2 s. If the others are throttled too, it is twelve, unless a trial ends it sooner.

**Tests.** `TestLuckWinsNoLeadOnABucketThatIsSlowAndThrottles`, and the twin.
