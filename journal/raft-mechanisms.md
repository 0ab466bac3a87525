# Learners, pre-vote, joint consensus and transfer

Keelson takes four mechanisms from `go.etcd.io/raft/v3` v3.7.0. This is what each is for, and the traps in it.
The traps came from reading the library and from earlier experiments with it, except where a test of ours is named
as the finder.

## Learners

**For:** a node that needs the log but must never lead. A new writer is one until it has caught up. Readers and
compactors were too, at first; [learners.md](learners.md) says why they left the library's configuration.

- *The zero value of a change's type is "add a voter", and an invalid change panics on every node at apply.* So the
  entry's own change is never trusted. The entry carries a roster command, the roster vetoes it or not, and Raft is told
  the difference between the roster before and after. A first sketch checked the entry against the roster instead. That
  is two descriptions of one thing, and the check would have had to be complete.
- *`Step` checks no sender.* Only a writer's credential can open a connection that reaches Raft, and an allow-list drops
  proposals, transfer requests and messages with no term.
- *A snapshot must name its receiver, and a lost one stalls the peer for ever.* Our snapshot message carries no data.
  It is a hint, reported as failed at once so that the library repeats it each heartbeat. The receiver fetches the state
  from a follower and hands it to Raft as if the leader had sent it. No state is kept about a transfer in flight.

## Pre-vote

**For:** letting a node ask "would you elect me?" without raising the term. It is what makes an eager failure detector
safe: one follower with a bad link can ask every 40 ms for ever and nothing changes.

- *A follower that is never ticked never lets go of its leader.* We do not tick followers, on purpose
  ([failover.md](failover.md)), so we own that decision and call `ForgetLeader`.
- *The vote lease also drops real votes.* We kept that at first, and the chaos runs found the cost. A starved leader woke
  between the pre-vote and the vote, so the followers ignored the vote; the candidate's higher term unseated the leader
  anyway; and the starved writer won the next round. One episode took three terms. A real vote now always counts.
- *Pre-vote does not bound a candidate's term*, because granting one changes nothing. Our first rule for restarted disks needed that
  bound, and forged messages to get it. Its successor does not ([old-disks.md](old-disks.md)).

## Joint consensus

**For:** replacing a writer in one step. An empty disk comes back under a new id, and the old id must lose its vote at the
moment that the new one gains it. Add-then-remove would pass through an even number of voters with one of them dead.

- *The automatic leave can stall, and a change proposed at the wrong time is silently emptied.* The leader keeps no list of
  changes. Whenever nothing is pending it compares the roster with the writers that it hears, and proposes one step,
  the leave included. A dropped step is found again.
- *The commit index is safety state.* Every record on disk holds the whole hard state with its entries. A change of the
  commit index alone is not written; it rides on the next record, which is enough, since the record that holds a second
  configuration change also shows that the first committed.
- *A removed leader steps down with no successor.* It hands over first, and the next leader removes it. Our first version
  handed over before it checked that the removal was allowed, so a refused removal still moved the lead.

## Transfer

**For:** moving the lead on purpose: for an operator, on SIGTERM, and away from a sick writer.

- *Proposals are dropped meanwhile, and those in flight get no answer.* This is where etcd's clients hang. Ours wait in a
  queue, and everything unanswered is sent again to the new leader, which is safe because each command has an id.
- *A target with an unapplied configuration change refuses to campaign.* The leader waits until the target reports that
  index, and starts no new change meanwhile.
- *A transfer request that is sent again would move the lead twice.* It names the term that it is to end. The old leader
  starts it and the new one answers it.
- *Each attempt resets the quorum check.* A failed one is followed by a rest longer than that check.
- We missed one: just after an election no follower has yet said that it follows, so a second transfer was refused. A test
  of the embedding API failed two runs in three. The request now waits for its target.

## Synchronous or asynchronous storage

The research advised the synchronous loop, because a stalled disk then stops heartbeats and failover follows by itself.
We chose asynchronous writes without building the other. With a 100 ms failure detector, the synchronous loop would turn
every slow fsync into an election. Asynchronously, the loop sees the age of its oldest write, and a leader whose disk has
stalled hands over in good order after about 300 ms.

The price was a trap of our own: we drained every Ready in one go, so a restarted writer applied its whole log before it
sent a pulse, and held clients' changes for 200 ms meanwhile. The rolling-restart benchmark showed it. Entries now apply
in slices of 512 KiB.

## The log store

See [log-store.md](log-store.md).
