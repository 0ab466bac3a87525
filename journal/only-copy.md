# Worse damage halts, and the only copy stays

## The problem

One old disk costs no saved change ([old-disks.md](old-disks.md)). With several, while the bucket is down, a loss cannot be prevented. It must
then halt the cluster, never fork it, and leave alone the one disk that still holds the changes. The second release failed at each:

| What happened | Why |
|---|---|
| Under a supervisor, the holder set its copy aside at the fourth start | It stopped only if it met a peer whose log was *shorter* than its own. Once the others had outgrown it, the Raft library acknowledged its committed prefix without comparing terms. The leader then "saw it acknowledge" an entry that it lacked, which is the sign of an old disk. |
| A snapshot overwrote the copy | Nothing compared a snapshot with the log that it replaces. |
| One new witness hid a loss that four others showed | Only the newest witness was compared with the log, and that was of the new history. |
| A reader joined two histories, and called itself 58 ms stale | All writers forgot an election, and a second writer won that term. Index and term then name two different entries. |

## What we did

**The side that can see tells the other.** The holder cannot judge a log that is longer than its own, but its peers can: they know where each
term began. A pulse now carries the sender's last saved entry from its first word on, and a peer that has gone on without it objects.
The holder also checks appends and snapshots against that entry, and on any of the three it writes a file `keep` and stops at every start.

**The record of terms holds each term's first index**, from level 3. Before, that outline lived in memory, so peers that had restarted, or a
writer that joined by a snapshot, could not see a loss.

**Writers that nobody vouches for leap** by 1,000 plus a random number below 2^22.

| Option | Result |
|---|---|
| Leap only when the bucket is down | Built first as a trial. Not enough: a term that a strong quorum wins is in no witness for a second, so the bucket can be up and not show it. |
| Leap unless a peer names a leader | That leader may be a paused one from before the lost term. |
| Leap by the time since the disk's last entry | Gives small numbers after a short stop. But two copies of different ages can reach the same term, and it trusts a clock. Not built. |
| Compare histories by a nonce of each term | Would detect the fork between writers, but Raft's own log matching would still take one entry for the other. Not built. |
| Leap unless trusted peers meet every quorum that could have acted unseen | Kept. A rolling restart never leaps. Every restart of all writers does, and so does each start of a sole writer. |

The leap had two costs that we had not foreseen. A writer that had leapt vouched for others before its new term was on disk, so they entered the
old one; it now vouches only after that. And the term's own sync made a sole writer's start one write longer, which a test with 200 ms syncs caught.

With that, the simulator's excuse for a second winner of a term is gone.

## A wrong guess

A shifted start failed `TestTheOnlyCopyOfASavedChangeIsNotOverwritten` 5 times in 40, and we took that for the fault. The five that we saw after
the fix were the test's own. In three, a last pulse had shown the change to the others, who then rightly elected nobody. In two, the test waited for a
record of terms that the simulator stops keeping at a fork. The test now runs all 40 shifts.

## What is left

A holder whose very last changes are not yet called saved on its own disk, by a witness or by the ledger cannot tell them from an unsaved tail.
Two leaps can still meet, about once in a million double losses. A reader that holds lost changes never calls them fresh, but it cannot halt the
cluster: its credential must not be able to.
