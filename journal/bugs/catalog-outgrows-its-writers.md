# A catalog grew until its writers were killed

**Found** by its authors (models), and admitted in the manual. Every writer has the same catalog, so all pass their limits together, and only `memory_short` warned.

**Fix.** A writer whose catalog has left it less than the least room for five seconds refuses the changes that would make it grow. Removals, retries, orders and maintenance go on. The five seconds keep a passing peak from refusing anything.

**The first fix was in the wrong place.** It checked the requests that a writer took from clients. A commit through a reader, a follower or a compactor reaches the leader already encoded, and went past it, as did adoptions and copies from backups. The check is now where every command joins the queue for the log.

**Smaller followers.** A reviewer (a model) suspected that a large leader would outgrow them, as during a resize. On real processes it did: two followers of 256 MiB were sent 200 MB of records. A writer now tells the others that it is full, and files are refused
once the live writers that have room are no majority (`TestACatalogDoesNotOutgrowAMajorityOfSmallerFollowers`). An earlier release tells nothing, and counts as having room.
A new tester (a model) then found the leader's `status` green while it refused files. Every writer now names the full ones under `memory_short`, which the same test checks. Readers are not told.

**Still open.** A compactor, or a follower that the others can spare, with less memory than the leader can still be outgrown (`TestACatalogDoesNotOutgrowOneSmallerFollower`, expected to fail). It loses nothing. To refuse for its sake would let the smallest node, or a stolen compactor's key, stop all writes. A compactor could page its catalog as a reader does, but its choice of merges reads every file's record.

A second fixer (a model) weighed two more ways, and built neither. A spare follower could stop taking entries near its limit. But it could then never apply the removals that shrink the catalog, and to fetch a smaller one it must hold two, so it would stay behind until it got more memory, where today one whose limit no container enforces goes on voting.
It would also have to resume, and pass its limit, as soon as the others needed it. A compactor could drop its catalog and rest, but no replica can forget its state yet, and nothing tells a compactor the catalog's size before it has loaded it.

**Cost.** Such a writer takes no points until files expire or it gets more memory. Meanwhile it decodes each change once more.

**Tests.** `TestAWriterWhoseCatalogFillsItsMemoryTakesNoMoreFiles` and `TestAFullWriterTakesNoMoreFilesThroughAReader`.
