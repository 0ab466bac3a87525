# A voter dropped a new leader's first append

**Found** by the simulator, in shift 17000 of three scripts of a planned stop.

**How it showed.** A change took 33 ms, where 30 are allowed.

**Cause.** A winner begins its first append where a voter's last pulse says that its log ends. This voter had committed one more entry since. Raft answers such an append with its commit index, and drops all of the entries.
The leader then held the copy back for 26 ms, since it reckons for a narrow link. After a long first append that can be half a second.

**Fix.** The voter cuts off the entries that it has committed, and gives Raft the rest.

**Test.** `TestAVoterThatIsAheadOfItsLastPulseTakesTheFirstAppend`.
