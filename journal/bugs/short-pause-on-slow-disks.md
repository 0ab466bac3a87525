# On disks that take seconds, a short pause stopped the service for 10 s

**Found** by a run of all cases on a busy machine: `nothing-is-confirmed-on-disks-of-over-2-s` showed gaps of 4 to 17 s, after [its first fix](slow-disk-counts-as-dead.md).

**Cause.** With no pause, the gap is one sync. But a follower gave up on its leader after 40 ms of silence, whatever the election would cost, and here that is up to four syncs.
A developer (a model) stopped the leader for 150 ms, and got a gap of 7.2 or 9.6 s each time. A busy machine makes such pauses unasked, and sometimes two in a row.

**Fix.** The wait was already at least a round trip. It is now also at least half of the follower's usual sync, up to the same 1.5 s.

**Cost.** A frozen leader is noticed later, but a vote has to wait for the sync under way anyway. With syncs of 2.4 s, the median failover of 40 seeds took 7.8 s, where it took 7.7.
Syncs of under 80 ms change nothing.

**Test.** `TestAShortPauseCostsNoTermOnDisksThatTakeSeconds`.
