# `member replace` said that a writer was no member

**Found** by a tester (a model), three times in a run of upgrades. It was then shown on processes, by giving the command the new writer's URL as soon as that listened.

**How it showed.** The command failed with "no member is named", for a writer that voted. Nothing was changed.

**Cause.** It took the members from the first status that it got. A node that has just started has none, or old ones.

**Fix.** While the node is not ready and lacks the name, `member replace` asks again, for as long as a request may take. It and `member safe-to-stop` then say why the node is not ready.

**Test.** `TestReplaceWaitsForANodeThatHasJustStarted`.
