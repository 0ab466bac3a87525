# A lost read held a rollup until its time limit

**Found** by the simulator, in seed 91, once its seeds had three tiers.

**How it showed.** The leader's bucket lost some of its requests. A rollup was due for over 10 s, beside a healthy majority.

**Cause.** A job's read was lost along with each of its copies. The job stalled, a follower passed a trial, and the leader matched it, so the lead rightly stayed.
A leader that has matched abandons a silent call to the executor, but it spared one that waits for the bucket, which may only be slow.

**Fix.** If the follower's whole trial took under 0.3 s, the store is not slow, so a call that waits only for reads is abandoned too.

**Cost.** A job whose read is silent for 1.5 s on a prompt store loses its work, once. Its later attempts are left to run, as before.

**Test.** `TestAJobWhoseReadIsLostIsBegunAgainOnceItsLeaderHasMatchedATrial`.
