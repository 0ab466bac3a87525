# A second candidate stood a moment before it heard the first

**Found** by the simulator, when a change to how writers start gave `TestAFailoverAmongSlowDisksNeedsNoLuck` other draws.

**How it showed.** With a round trip of 1.2 s and syncs of 1.5 s, one failover took 10.2 s.

**Cause.** A peer's pulse moved a writer up to first place, and it stood 15 ms before that peer's own request arrived. The peer had the higher id, and gave up a pre-vote that it had all but won. That cost half a round trip.

**Fix.** On long links, a writer whose rank improves waits 40 ms before it stands.

**Cost.** Those 40 ms. Over 160 seeds the mean stayed at 9.0 s, and the worst fell to 9.9 s.

**Test.** `TestAFailoverAmongSlowDisksNeedsNoLuck`.
