# Model checking the fence and the clearing rule

Both rules had only been argued on paper. `spec/` has a Promela model of each, and a test that
searches them exhaustively with Spin. The fence held. The clearing rule broke five times.

## Clearing

The checks are one leader per term, and every committed entry in every later leader's log. Below,
W is a writer whose disk is rolled back, and H is the highest term that its peers answered.

Every counterexample needs five writers. Among three, "enough answers" means both peers, and even
the first draft passed (one rollback, 347,302 states). A three-writer test would have shown nothing.

### The first draft: two holes, both suspected beforehand

It cleared W on answers that meet every majority, and barred votes in H.

1. **A lost acknowledgement that has yet to count.** Leader L holds W's acknowledgement and stays
   silent. The other three answer without the entry. One of them then takes it, and L commits. W
   and the other two elect a leader that lacks it.
2. **A lost vote in a term nobody answered.** W voted for a silent candidate in H+1, and votes there
   again. The term gets two leaders.

### The second draft: three more

It had peers move to H+1 to shut out a silent leader, made pre-votes bound a lost vote to H+1, barred
that term too, and doubted peers that were not cleared themselves.

3. **A vote is also a promise not to follow older leaders.** W's lost vote is in H+1. The leader of H
   answers, so W clears at H and acknowledges an entry, which commits. The silent candidate then wins
   with W's lost vote and without the entry. It takes one rollback. Nobody had suspected it: the
   argument had been only about voting twice. *Fix:* W enters H+1, unless every peer answered.
4. **Cleared is not caught up.** L, W0 and W1 commit an entry. W0 is rolled back and cleared, but has
   not fetched the entry yet. W1 is rolled back and trusts W0's log. *Fix:* a peer counts as
   trustworthy only once its log has reached its floor.
5. **"Everyone answered" may include a candidate that forgot its candidacy**, having been rolled back
   too. *Fix:* skip H+1 only if no answer can come from a second old disk.

We suspected 4 and 5 while writing the model, and Spin confirmed them. The fixes made the rule
shorter: the barred term is always the one that W enters, so no bar is lifted later. The price is an
election when one of five writers restarts while another is down. Letting W stay in H and ignore its
leader would avoid that, but would leave W stale until the silent peer returns; we did not model it.

### What was searched

| Writers | Restarts | Terms | Further bounds | States | Result |
|---|---|---|---|---|---|
| 3 | 2, by any writer, from any copy | 3 | | 10,552,152 | holds |
| 5 | 1, from any copy | 2 | | 2,291,206 | holds |
| 5 | 1, from the oldest copy | 3 | restart in term 1; two candidacies | 529,054 | holds |
| 5 | 2, from the oldest copy | 1 | | 1,230,313 | holds |
| 5 | 2, from the oldest copy | 3 | restarts in term 1, one at a time; two candidacies | 2,797,619 | holds |
| 5 | 1, from any copy | 3 | | over 40 million | **unfinished** after 8 minutes |
| 5 | 2, from the oldest copy | 2 | | over 47 million | **unfinished** after 8 minutes |

The unfinished searches had found no violation, which means little: one of the same length, with hole
4 planted, did not find that either. So each narrow bound is paired in the test with a weakening that
it does catch. The model has no change of voters, one entry for each term, and no vote request that
outlives its sender's process. It says nothing about liveness.

### The witnesses

The stated limit is real. A copy newer than its last witness loses a committed entry, or elects two
leaders if it lost a vote. A copy that lacks only entries up to a witnessed commit is safe. The limit
is wider than "only a bare majority is up": it applies whenever too few peers *answer*, so in a
partition too, and whenever the witnesses lower a floor that peers had set.

## The fence

The model has leaders that pause anywhere, requests that land at any later time, seals that race with
the gate, a compactor's claim, the sweep and collection. It holds for three terms (4,306,060 states),
and each of eleven weakenings breaks it. It assumes Raft, and that no two swaps of the head have the
same body. It leaves out a rollback of the whole cluster and the expiry of seals.

One sentence of the design was too strong: that the bucket answers 412 to every old-term output after
a takeover. If an upload landed but its reply was lost, the seal finds the key taken. The sweep later
collects that object, and a duplicate of the upload can then land again. It is an orphan, can never be
live, and is collected again. The 412 holds for keys that were absent when they were sealed.

## What it took to finish a search

The first fence model kept every late swap and a flag for every seal, and was unfinished at 2.4 million
states for two terms. Dropping requests that can never match again, and checking compaction apart from
rollups, left 33,572. In the clearing model, writers that never restart are kept sorted, and a limit
of two candidacies did most for three terms: from unfinished at 1.8 million states to 529,054.
