# One old disk in a bare majority

## The problem

Of three writers, C is down. A and B save 68 changes, and both die. B comes back on a copy of its disk from a moment
before, and C returns. They are a majority, elect, and all 68 are gone. When A returns, two histories both answer
"linearizable". We had called this a limit, since it needed a copy newer than B's witness, which was raised once a second. But a
witness stands still while the bucket is down, and then the loss was thousands of changes. Writers that were all rolled back also vouched
for each other.

No check at a restart can close this. A copy from before a change and a power cut before it leave the same bytes. Something
else must know of the change *before it is answered*.

## The rule

A vote or an acknowledgement counts with a *strong quorum*, which shares two voters with every majority, or with a majority
and a conditional write of one object, the *ledger*. Any two such quorums share two disks or the bucket, so one disk may forget.
It was modelled in Spin before it was built ([model-checking.md](model-checking.md)).

The evidence is not a new protocol. Messages are held back from Raft until they have it, which to Raft is a slow network. So
nothing is elected, committed, applied, fed to a reader or read without it, and no caller has to remember a rule.

| Option | Outcome |
|---|---|
| Gate only the client's answer | Argued. A reader or a rollup would already have seen the change. Gating the apply as well leaves Raft's commit index ahead, and a new leader commits old entries by itself. |
| Keep the old rule for restarts, and add the rule for commits | Argued. Two mechanisms, and the old one is what needed forged refusals of pre-votes and a bar on terms. |
| Each leader names entries in its own witness | Argued. A deposed leader could still write it, so a new one would have to fence every witness first. One shared object is its own fence. |
| Shrink a set of in-sync writers through the bucket, as Kafka does | Argued. It would make a bare majority fast again after one write, but then both disks must always be heard, and an ordinary power cut in a bare majority may not elect. |
| Cut an acknowledgement down to the proven index | Argued. It is one more forged message. |
| Gate pre-votes too, to reserve the term early | Built, and wrong. A pre-vote that was abandoned left the ledger a term ahead, and deposed a healthy leader whenever it next needed the ledger. With a bucket at 80 ms, a handover in a bare majority took 98 terms in 20 s. |
| Wait out a slow call to the bucket, with a timeout that doubles | Built, and wrong. With 10% of calls failing or hanging, 9 of 40 restarts took over 10 s, and the worst 54 s. A second call now starts beside the first after 150 ms, and the first answer wins. |
| **Hold messages; one ledger** | Chosen. |

## What it costs

`keelson bench crash degraded --realistic --readers 4 --files 10000 --duration 4s --trials 6`, the first release and the new rule in turn,
three runs each. Each cell is the range of the runs, in milliseconds. The bucket takes 40 ms, and 300 at p99.

| Writers up | Median save before | After | p99 after |
|---|---|---|---|
| 3 of 3 | 15.3–16.1 | 16.0–17.8 | |
| 2 of 3 | 14.2–15.4 | 99–110 | 249–531 |
| 5 of 5 | 16.3–17.1 | 17.2–18.2 | |
| 4 of 5 | 15.8–17.1 | 17.1–18.8 | |
| 3 of 5 | 15.4–17.4 | 100–115 | 389–403 |

| The leader crashes | Save gap before | After | Maintenance gap before | After |
|---|---|---|---|---|
| 3 writers | 44–49 | 183–265, worst 567 | 150–202 | 739, 905, 3,461 |
| 5 writers | 46.5–49.5 | 47.3–50.2 | 154–199 | 156–198 |

Three more runs at 9d09664, after calls were repeated sooner, gave 96–121 for a bare majority, and 131–189 (worst 393) for the crash among 3.

A healthy cluster waits for one more disk, which costs about a millisecond. A bare majority writes the ledger one batch
after another, so a change waits for the write under way and then its own. That is 23 bucket writes a second in all, against 8.

Three writers pay at every failover, since the survivors are a bare majority: one write for the vote, one for the term's first
entry, one for the change. A new leader's first entry holds nothing that anybody was told, so it could go without evidence and save
one of the three. We have not built that. Five writers, the customer's size, pay nothing until two are down.

## What the checks found

- Spin: a vote must go to the process that asked for it. A writer that stands, restarts from a copy, and stands again in the same term
  could otherwise count a vote that was given to its longer log.
- Spin: a restarted writer must count its answers by the newest voters that anybody names. Its own disk may list voters that are long gone.
- A review by reading: the floor of a restarted writer fell when the peer that had set it restarted too. A peer's answer now stands. We overdid
  that: seed 40,498 had the peer come back on an old copy, and the floor then named an entry that nobody held. It now stops at the longest log that is left.
- The same review: a leader of the first release writes no ledger, so a restarted writer also enters the highest term of any witness.
- The same review: an old disk was set aside when *it* could hear a majority of the others. With the bucket down, that turned a strong
  quorum into a bare one that could never admit it again. Now the leader says whether it can be spared.
- The same review: if the writer with the longest log had lost the bucket, a bare majority never elected, though its peer had the bucket. We first
  wrote that down as a limit. A conditional write does not care who sends it, so such a writer now asks its peers to.
- A case on real processes, with a bucket slower than the client's patience: each retry went through the log again, and the client never
  learned that its change was saved. A retry of an applied change is now answered from memory.

## What went

The clearing protocol with its barred terms, the count of disk writes in a witness, and `learnConfiguration`, which committed
on a peer's word and was Raft's Figure 8. Its purpose remains: writers that restart may disagree on the voters. In its place a leader
appends no command behind a change of voters until it has applied it, and reports the change only once such a command is saved.

Forged Raft messages went from five kinds to three: entering a term, a heartbeat whose commit index is cut to what the log holds, and a
snapshot that was fetched from a follower. Each is argued where it is made.

## What is left

Two old disks are survived where a peer, a witness or the ledger shows them in time. One schedule is worse than in the first release: two of
five roll back, the only other holder of a change is down, and so is the bucket. Four writers are a strong quorum, so they go on, and halt
when the bucket returns. The first release waited, and so also refused service to four sound disks. We chose service, since a change
may be refused only in a bare majority. An independent check of the tests found that the holder then let its copy be overwritten, as its
commit index on disk was one behind. It now stops, if the bucket names that entry.

A leader of the first release appends commands behind a change of voters. If it is lost for good just as one commits, during an upgrade, the
others may disagree on the voters and elect nobody.

## Wrong guesses

- That entering the highest known term mattered only for reads. The library repeats a vote for the same candidate, so a leader that was
  rolled back would win its old term a second time. Spin showed it.
- That a restarted writer should always refuse logs behind the newest that it heard of. That log may end in entries that were never saved,
  on a writer that cannot win, and then nobody is ever elected. After 2 s only what can have been saved counts.
- That a strong quorum of restarted writers needs no bucket. They may all be old. They read it first, and go on without only if it is down.
