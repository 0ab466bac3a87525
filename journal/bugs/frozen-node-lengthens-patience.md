# A node that had been frozen made the client wait longer for it

**Found** by a model, in earlier work on the client.

**How it showed.** After a node had thawed, the client waited up to a second before it sent a change elsewhere too, in place of 25 ms.

**Cause.** The client's patience follows a node's usual latency, and that counted an answer which came long after another node had given one.

**Fix.** Only an answer that is still awaited counts.

**Cost.** None.

**Test.** `TestOnlyAnAnswerThatIsStillAwaitedLengthensThePatience`.
