# Slow stores, links and names

The second release kept every safety promise, and lost P4 to things that were merely slow. In each case something that a node did to
hurry, or to find out, made the fault worse. This page has the four decisions that followed. [lasting.md](lasting.md) says how the
simulator learnt to find them. Figures on real processes are from five shared cores, and are single runs.

## One way of hedging

**The problem.** A call for the ledger was sent again every 150 ms, and the first answer of any kind ended it. A store that answers 409 to
a write while another is under way answered the copy first. That cancelled the original, so on a store whose writes take 250 ms a bare
majority saved nothing for 40 s. Reads and writes shared one measure of the usual time, and a call that is cancelled teaches nothing, so it
never learnt. Every call had 4 s, so a listing that takes 6 never ended.

**Now.** Only an answer that says what the object is ends a call: success, 404 or 412. Any other failure waits for the attempts that are
still under way. Reads, writes and listings each have their own usual time. The delay doubles from copy to copy, and the limit doubles each
time that it is met.

| | Before | After |
|---|---|---|
| Failover of three, on a store that answers 409 | over 40 s | 1.0 s |
| Restart in a bare majority, with listings of 6 s | over 40 s | 6.2 s |
| Requests for a call that is never answered | 27 | 5 |

Not hedging writes at all was the simple choice. It was not taken because one lost request then costs the whole limit, and
[simulator.md](simulator.md) has a run in which three of them moved the lead.

**What went wrong on the way.**

- The old stream of copies was also a lottery: the quickest of many answers won. Without it, a restart beside a bucket of 1.5 s took 10.4 s,
  and its script failed. Reading the known writers' witnesses beside the listing cut the read of the records from 3.7 s to 1.4, but the gap
  stayed at 10.4, because another candidate now won, with an old ETag. Reading the ledger beside a candidate's write brought it under 10.
- An errand went to every peer at once: overlapping writes of one key, and five times the requests on a store that throttled all. Now
  it goes to one. My first version gave a peer 30 s for its listing and did not try again meanwhile, so one that died held a restart
  up for that long. Seeds found it within the hour.
- Maintenance had the same fault in another form. An upload was given up after 1.5 s for a new one, which got 409 from the first, so
  with uploads of 2 s no rollup ever landed. It now uses the same function. One overall limit broke two tests that freeze a write and want
  its late answer, so the limit is on each attempt.
- One 503 among a job's reads failed the job. At 30% throttling a window of 20 files lands once in a thousand attempts.
  Such a read is now repeated five times.

With all requests throttled, five simulated writers made 56 a second, and now make 31. Idle, they make 11. Most of what is left is how the
rule for the lead finds out who is throttled. I had guessed that it could be held to twice the idle rate, and it cannot be without slowing that.

## The ledger's pace

A bare majority wrote the ledger as fast as the store answered: 20 times a second on one like S3, and 45 in the simulator. Each is a
version on a versioned bucket. Spreading the writes over several keys leaves as many versions, so only fewer writes help. One write
records all that waits, so that costs latency and no throughput.

| Tried | Result |
|---|---|
| A gap that opens to 200 ms over the first 2 s | At least nine scripts failed. The clock's four entries a second keep a run of writes going, so even a lone change waited up to 200 ms where it had waited 20 |
| That, after a credit of 32 writes that refills at five a second | All pass. Only a steady load pays |

`keelson bench degraded --realistic --writers 3`, with two writers up and 300 changes a second:

| | Median save | p99 |
|---|---|---|
| No pace | 133 ms | 466 ms |
| With it | 178 and 185 ms | 452 and 478 ms |

That is the price of a quarter of the versions. A 429, 503 or 409 from the ledger is no failure until it has lasted 2 s, which is what lets a
store that takes one write a second work.

The performance page kept the figures from before the pace for a while, which is how the docs came to give 100, 110 and 150 ms for one save. They were, in three runs at `9d09664`:

| Writers up | Median save | p99 | Save gap after a crash: median; worst |
|---|---|---|---|
| 5 of 5, 4 of 5 | 17–18 ms | 23 | 49–51; 54, with five up |
| 3 of 5 | 96–119 | 363–499 | |
| 3 of 3 | 17 | 22–23 | 131–189; 393 |
| 2 of 3 | 96–121 | 357–479 | |

A bare majority then made 23 writes a second to the bucket. At `a26590c`, on an overloaded machine, it made 14 and a save took 171 and 173 ms. The "8" and "10.5" writes a second
that the page gave for a healthy cluster were both right: they measured again as 8.4 with three writers and 10.9 with five.

## Admission

65,536 changes could queue. On a link that carries half of what is offered, each was saved after its client had left: no success for 26 s.

A change that has been sent cannot be refused, so the bound has to be on what is sent. I weighed three rules on paper, and built the last.

| Rule | Why not |
|---|---|
| Refuse while the oldest change is over a limit | By then the queue holds that limit times the overload. At ten times, all of it times out |
| A window that starts large and shrinks | The first burst is already in the log |
| A window of the bytes saved in the last 2.5 s, and at least 64 KiB | A burst on an idle node takes a few round trips more |

Latency alone cannot tell a queue from a long link, so nothing is refused until the window is also full. The longest time with no success
went from 26 s to 1.3, with 324 changes saved. Once followers no longer sent padding it was 0.3 s, with 1,109. In the queue's own test, a hundred times the capacity still gets 95% of the capacity saved, each within 5 s.

A follower still passes on changes that the leader then refuses. Keeping their room for a while was tried, and did not help: 7 of 75 seeds
with a full link failed with it, and 5 without. It was not kept.

**Slow changes after an overload.** Changes through a writer took 2 to 7 s after its pauses had ended. Two floods on real processes did not
show it. Reading did: a pause of 2 s is just what closes a silent connection, the writer woke and sent its changes into those, and within a
term nothing sent them again. In the simulator they took 4.96 s and ended in doubt. They are now sent again when a connection is replaced, and
take under 300 ms. That this was the only cause is not shown.

## Names, logs and suspension

- A lookup takes 5 s while the first name server is down, and a dial had 2. A longer limit would have cost 5 s for every connection to the
  bucket, so the lookup outlives its dial and the last answer is kept. The same cache took the questions for a dead writer's name
  from 762 a second to 61. A handshake's limit is now for each of its round trips, since TLS over a link of 0.8 s needs 2.4.
- The log goes through a bounded queue. Dropping lines is the only choice that neither blocks nor grows.
- Go's monotonic clock stops while the machine is suspended. `CLOCK_BOOTTIME` does not, but it is Linux's alone, Go reads it by a system call,
  and it misses a virtual machine that is paused and then has its clock set. Staleness is now the larger of what the two clocks of a
  `time.Time` have seen. Only staleness does so: a timer that followed the wall clock would take each step of it for a pause.
  A wall clock that is set back during the suspension still hides it.
