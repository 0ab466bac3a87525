# The save gap at the customer's size

## The problem

With 10,000 files a crash of the leader cost 50 ms, and we quoted that. With 10 million files and 60 readers it cost about 190, and a freeze
about 200. etcd at its fastest setting took 150 on a small catalog. All figures here are milliseconds with `--realistic`, as median / worst.
[The page of figures](figures.md#service-gaps) has the final runs.

## The roofline

A round trip R is 2 and a sync F is 5. The rig really gives about 3 and 6.4.

| Step after a crash | At `9824077`, 4 readers | Floor | Why it was more |
|---|---|---|---|
| Notice it | 103 | R/2 | The kernel frees the heap before it closes the sockets: 234 ms for 1.4 GiB. The timer came first. |
| Pre-vote | 3 to 9 | R | A candidate waits for its last sync. |
| Vote | 10 | R + F | |
| Raft's empty entry | 9 | 0 | It is sent alone, and nothing follows until it is acknowledged. |
| The change | 10 | R + F | |
| Answer, feed and listing | 10 | R | |
| **The gap** | 155 | **19**; 26 on the rig | |

After silence the floor is the timeout and 18. Among three writers the vote and the first commit each need the ledger, which adds two trips to the bucket: 113.

## What each change gained by itself

On real processes, with 5 writers, 60 readers and 10 million files, in turn on one machine, 6 crashes each:

| | Until a change is saved | Save gap | Longest wait, through the Go client |
|---|---|---|---|
| Before lifelines (`789a7c6`) | 161 / 188 | 174 / 367 | 178 / 320 |
| With them (`b55e98f`) | 47 / 61 | 55 / 77 | 60 / 151 |

The rest was compared in the simulator, where no other load disturbs it: links of 1 ms, syncs of about 5 with a long tail, a bucket of 40, a change
every 3 ms, and 21 seeds. It shows the time until a new change is saved.

| | Crash | Freeze | Transfer | Crash of one in three |
|---|---|---|---|---|
| The wait of 40 ms (`16896fd`) | 50 / 63 | 79 / 95 | 42 / 55 | 181 / 234 |
| And the first append (`fbfdcdf`) | 36 / 57 | 63 / 89 | 31 / 48 | 142 / 195 |
| And changes passed to the candidate (`2366671`) | 36 / 65 | 62 / 97 | 32 / 50 | 140 / 179 |

The last gains nothing by this measure, because the candidate had always been sent a change of its own. It stays for the changes that wait at the
other writers, which the traces show in the first append and no longer in the second. Neither that nor the Go client's shorter patience was timed by itself.

## Lifelines

The last thread to leave a dead process frees its memory, and only then lets go of the descriptors. A thread with a table of its own closes its sockets at once,
unless it is the last. So two idle connections stand beside each route, each in such a thread.

| Option | |
|---|---|
| A child that shares the address space, and frees it later | 46 in place of 149, and it closes the clients' sockets too. No gain when the whole group is killed, as a container is. |
| A companion woken by a robust futex | 1 to 7 to notice; 216 to 296 when killed with its group |
| Huge pages | 10 to notice. Go does not ask for them, and collapsing a live heap took 1.5 s. |
| Lifelines that tell the voter that the peer is gone | 45, but one trial in five took two terms: the dead leader's last words arrive afterwards on its open routes, and make it the leader again. |
| **Lifelines that close their route** | Kept. Nothing can arrive afterwards, and a false alarm costs one redial, where "dead for good" would shut out a live peer. They sit below the network's seam, so the node and the simulator know nothing of them. |

The sketch called `unshare`, which a container's usual filter refuses. `close_range` does the same, and is allowed. We have not run it in a container.

## The wait for a silent leader

Followers used to learn from the silences that each saw. One follower's are 20 to 100 times as frequent as a majority's, so a short wait would
never have stayed short. What they learned from one leader also slowed the failover of the next, up to 1.5 s.

Followers could report their silences and take a quantile, but each has a long one in any five minutes; only silences *at the same moment* count. The leader
sees exactly those, as a stretch in which no majority answers a heartbeat. So it measures them, and asks for twice the longest in its pulse. A leader
of an older build asks for nothing, and gets 100 ms. So does any leader from a follower that has just been held up itself, since the cause may be shared.

The heartbeat is 10 ms and not 5. Under load, appends and confirmed reads come more often than that anyway. The tick is 5, or a wait of 40 would be anything from 30 to 50.

What it costs:

- A writer that has paused for 40 to 150 ms is waited for twice as long when it next leads, and that halves in five minutes. Loading 10 million files at full
  speed taught one leader 290 ms, and its two freezes in the next minute took 280 where the others took 83. That is the worst case in the tables.
- A fixed 40 would not be calm on this rig: in under a minute at the customer's size, no majority answered for 37 ms once and for 67 ms once.
- Pauses of over 40 ms that no shorter ones announce cost one election, where those under 100 used to cost none.

**What 50,000 seeds found**, after 1,200 had passed. At first each writer learned only for itself, so that an earlier leader's pauses would cost the next nothing.
But on one core it is leading that brings the pauses on, and each writer in turn lost a term: 21 failures, where 200,000 seeds had had none. Calm wins, so followers now also
give the successors of a deposed, live leader twice its silence. A failover soon after such a pause is slower than the first.

On a full link, 51 seeds saved nothing for 10 s, where 10 in 200,000 had. We blamed the timers, and were wrong. With that hardship forced on 70 seeds:

| | Failures |
|---|---|
| Before any of this (`731a920`) | 1 |
| Where a majority takes 40 ms to answer: the empty entry alone, no change to a candidate, every other heartbeat | 8 |
| The same, with the old heartbeat and wait | 7 |
| The same as the second, and an unanswered append of 1 KiB is repeated ever less often | 1 |

Until a follower has answered, Raft repeats its first append at every heartbeat, and only those of 64 KiB were held back. The copies of shorter ones filled the link.
Over 200 seeds the last row failed 5, one of them with no save for 26 s and the rest with a late rollup. The long sweep has not been repeated.
We have not separated which of our changes made them more, nor tried the last row without the second.

## The first append, and the test that it broke

The term's clock and the waiting changes now go with Raft's empty entry. That is the append which Raft itself would send if its first were lost, so no message is new, and
the models in `spec/` are unchanged.

The sketch made `TestTheOnlyCopyOfASavedChangeIsNotOverwritten` report that nobody was elected, and nobody knew why. Our first guess was chance: a pulse that shows the lost
change to the others makes them wait for its holder. That does happen, at 3 of 50 shifts in time, but without the sketch. With it the test failed whether or not the pulse was dropped.

The trace showed a leader that had started maintenance, so it had been elected and had committed. The fault was the checker's. The test loses a saved entry on purpose, and
the simulator stops reading a batch of applied entries at the first that differs from its history. Alone, the empty entry was that whole batch, and the record of the term came in the next.
Together, the record was skipped, and the test waited for it. With the sketch, and the test asking a writer in place of the history, all 50 shifts passed.

## What else turned up

- The new timing made a restarted writer's one errand to its one peer fail. It never asked that peer again, and waited 30 s for its own silent bucket. It now does.
- Each answer to a heartbeat makes Raft repeat what is not yet acknowledged. With more heartbeats that broke a test's bound on messages, so repeats are now dropped within one heartbeat.
- The wait for a strong quorum was 20 ms on a clock that lagged by up to 10. With the shorter tick it is 15, so that it ends no later.

## Not done

- **A stalled disk on the leader.** The leader answers only what it has applied, and the library applies only what is on the local disk. So saves wait for the handover, which
  waits 300 ms so that a slow sync moves no lead. To meet 75, the leader must apply from memory what the others hold.
- **A pre-vote during the last sync** gained 3 ms in a sketch, within the noise.
- **One trip to the bucket among three writers** needs the next term reserved in the ledger beforehand, and a model first.

## One memory for two kinds of append

`ef91c1d` spaced the copies of appends of 1 KiB and more, and remembered them in the place that long appends used. A shorter append then made the next copy of a
long one look new. 98 of 100,520 seeds failed for it. With a memory for each kind, the 48 of them that were replayed pass. The sweep has not been repeated.
