# A cut-off leader answered a plain read from old state

**Found** by a model that compared the promises with the brief.

**How it showed.** A leader that no majority answered waited 1.9 s, and then gave a listing from its own state. It left the `linearizable` label off, but the brief promises linearizable reads through the leader to every caller.

**Cause.** It was meant: the fallback was taken for more availability, and the promise and the checker were narrowed to fit.

**Fix.** A node that leads confirms a listing or a query, or refuses it. It asks whether it leads again after the failure, so one that has stepped down answers as a reader. Reports of jobs and orders, and a stale backup, keep the fallback, since an operator needs them most in such a fault.

To fail `/readyz` on such a leader was weighed. It already refuses writes while it is ready, and a restart that waits for `/readyz` would hang through an outage of the bucket. So the checker's rule that a ready node lists now allows `no_majority` from a node that may still lead, during a fault. Its rule for the leader's reads no longer excuses a slow one.

**Cost.** The leader of a bare majority, and a sole writer, refuse plain listings while they cannot reach the bucket. On a slow bucket they wait for it. Followers and readers still answer.

**Test.** `TestANodeThatSaysItLeadsGivesOnlyLinearizableReads`, which was an expected failure.
