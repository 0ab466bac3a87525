# The leader was safe to stop, though its followers could not hear each other

**Found** at e50b777 by a tester (a model): `safe-to-stop-beside-a-cut-link`.

**How it showed.** `safe-to-stop` said yes, and then nothing was saved. The leader's status had one writer to spare, and no problem.

**Cause.** It counted the voters that the answering node heard.

**Fix.** A pulse names the voters that its sender does not hear. The rest must hold a writer that hears, and is heard by, enough of them. The failure tolerance now asks
the same question of every set of failures, so it also knows that four of five with no bucket have none to spare. A link that stays down for 3 s is `link_down`.
The list is of those unheard, not of those heard, so that an older build, which sends none, is judged as before.

**Cost.** A few bytes in each pulse while a voter is down.

**Tests.** `TestTheLeaderLearnsOfALinkBetweenFollowersThatIsDown`, `TestStatusVouchesOnlyForWritersThatWouldGoOnSaving`.
