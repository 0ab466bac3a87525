# Model checking the fence and the evidence rule

Both rules had only been argued on paper. `spec/` has a Promela model of each, and a test that
searches them exhaustively with Spin. The fence held. The evidence rule held for commits and
elections, and its restart check needed two fixes.

## The clearing rule, which came first

At first a restarted writer was cleared by its peers' answers alone. Spin broke two drafts five
times, always among five writers: a lost acknowledgement or vote could still be counted by a silent
peer. Each fix added a rule: a term that shut out silent leaders, a barred term, doubt of peers that
were still catching up. The third draft held (10,552,152 states among three writers, 2,797,619 in the
largest finished search among five). But when too few peers answered, it fell back on the witnesses,
and a copy newer than its last witness lost a committed entry. No check at restart can see that, so
the evidence must exist before the commit.

## The evidence rule

A candidate wins, and an entry commits, with a strong quorum, or with a majority and a swap of the
ledger. The model checks one leader for each term, that later leaders hold every commit, that no read
is stale, and that a rolled-back writer never votes against a commit that it held. Below, W is the
writer with the bad disk.

### What broke

Each was suspected while writing the model, and Spin confirmed it.

1. **A vote outlives the process that asked for it.** W stands with entry e, and its request is
   delayed. It restarts without e, e commits, and W stands for the same term. A voter grants the old
   request, and W leads without e. *Fix:* a vote counts only for the process that asked.
2. **An old disk has old voters.** W, A and X become W, A and B. W restarts from before the change,
   and takes A and X for a strong quorum. It misses B's term and confirms A's stale read. Counting by
   the newest answered log is not enough: if only X answers, and X never saw the change, W can lead
   one term twice. *Fix:* count by the voters of the newest among W's log, the answered logs and the
   ledger's position.

### What each part is for

| Taken out | What breaks |
|---|---|
| Evidence for commits | a commit is lost |
| Evidence for votes | two leaders in a term |
| The position check of a reservation | a commit is lost |
| The term check of a record | a commit is lost |
| The floor, or the whole restart check | W votes against a commit; without only the floor, nothing else (4,233,322 states) |
| Adopting the highest term | a stale read, and two leaders in a term |
| The limit of one bad disk | two leaders in a term |

We had guessed that adopting a term protects only reads. But Raft repeats a vote for the same
candidate, so a rolled-back leader could win its term again. With that repeat turned off, the guess is
right. A candidate need not compare its log with the position again when it counts its votes: the
model never does. Among four voters every majority is strong, so the ledger decides nothing.

### What was searched

Every restart is from any copy of the disk. "Short" means one restart, its answers gathered in one
step, and a term reserved only at the win.

| Voters | Terms | Entries a term | Further bounds | States | Result |
|---|---|---|---|---|---|
| 3 | 3 | 1 | | 4,628,268 | holds |
| 3 | 2 | 2 | | 4,938,860 | holds |
| 4 | 2 | 1 | | 2,229,423 | holds |
| 4 | 3 | 1 | short | 2,386,619 | holds |
| 5 | 1 | 1 | | 91,948 | holds |
| 5 | 2 | 1 | one restart, in one step | 1,354,181 | holds |
| 5 | 3 | 1 | short; three candidacies; no reads | 14,673,570 | holds |
| 3, one replaced | 2 | 2 | short; three candidacies; change at once | 3,461,657 | holds |
| 3, two replaced | 2 | 2 | short; two candidacies; change at once | 3,866,754 | holds |
| 5 | 3 | 1 | short; three candidacies | over 14 million | **unfinished** after 2 minutes |
| 3 | 3 | 2 | short | over 25 million | **unfinished** after 2 minutes |

The test pairs the narrowest bound for each size with weakenings that it catches.

The model takes a configuration into use when it is appended, whereas the library waits until it is
applied. It has one change of voters, which keeps W, and no half of fewer than three. A log is named
by its last entry, so log matching follows from one leader for each term and is not checked apart.
Followers have no commit index, so it cannot show a follower applying the wrong entry. It says nothing
about liveness.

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
rollups, left 33,572.
In the evidence model, writers with sound disks are kept sorted. A change of voters
was unfinished at 8.5 million states, and took 1,154,032 once leaders had to make it at once.

The first check of commits in that model was wrong. It wanted an entry in the log of every later
term's leader, even when the entry committed only under a still later one, which Raft does not
promise. It now starts from entries that committed in their own term.
