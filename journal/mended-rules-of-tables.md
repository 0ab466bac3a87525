# How level 8 mends the rules of tables

**The problem.** Over a dozen fixes change what an entry does to a table, and a log of level 7 must replay as before. Elsewhere a changed rule gets a field of its command.

**Options.**

- A field in each command. The rules are followed by orders, but also by writes, ticks and the landings of three kinds of job. Each would need the field, and a gate where it is made. A retry across the raise must keep its body, so some entries after the raise would have the old rules, and a later undo would meet a mix.
- A copy of the old rules beside the new, as for level 2. That would repeat several files for the sake of a few lines in each.
- One question, `asReleased`, which the raise ends. Each fix is then a line or two, and is found by one search.

**Chosen:** the last. The raise is an entry, and carries the meaning. The histories that the release recorded hold the old side, and each fix's test fails if the answer is forced to "yes".

## Pairs of orders

Whether a later order stands in the way of an undo was decided by four functions, each of which let pass what it did not name. It is now a table with an outcome for each pair of kinds, and a pair that is missing is an obstacle.
To refuse the later order instead was weighed. But the later one may be a legal erasure, and a test holds the table complete, so the default only guards against a slip.

## Senders and drops

A point that a dropped table would have refused could be taken, and veiled after the undo. That works for a retention, but not for a frozen window, which would be short for good, nor for a second bucket, whose points overwrite.
So one rule covers all three: the door stays as it was until the drop is final. An undo then has the history without the drop, which is what the random model demands.
