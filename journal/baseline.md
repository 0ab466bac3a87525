# The baseline, and how to measure against it

The baseline is commit `63e505a20081b1bc85c909b251b95b7bdd880599`: the plain design. Readers and compactors are
the Raft library's own learners, and an election waits out a one-second timeout. Any later build measures it with
`keelson bench --binary OLD`. [The page of figures](figures.md) has the method and the results.

## Its figures

One virtual machine with 32 cores and 125 GiB; 5 writers, 60 readers and 3 compactors as separate processes; 300 changes a
second with bursts of 3,000; 1 million files. One run, in which 289,105 answers were checked and none was wrong.

    keelson bench --writers 5 --readers 60 --compactors 3 --burst 3000 --files 1000000 --duration 20s --trials 5 --pause 500ms

| Fault on the leader, 5 trials | Save gap, median / worst | Maintenance gap |
|---|---|---|
| Crash | 1,311 / 1,720 ms | 1,339 / 3,837 ms |
| Freeze | 1,341 / 1,498 ms | 1,271 / 1,440 ms |
| Transfer | 51 / 102 ms | 78 / 104 ms |

| | |
|---|---|
| Visible p99 on the worst reader, over 20 s | 236 ms (save p99 119 ms; the leader used 4.1 cores) |
| Cold reader, 1 million files, 5 trials | 439 / 816 ms, 227 MiB |
| Cold reader, 10 million files, beside only 2 readers, 2 trials | 1,726 / 1,739 ms, 907 MiB |

One million is the largest catalog that was seen to work with 60 readers. Ten million had not loaded after 170 s and the
run had to be killed; nothing between was tried. At 2,000 changes a second the visible p99 was 36 and 44 ms in two runs,
and no batched rate kept it under 50 ms. The fleet never reached 400 readers: two attempts had got to the 193rd and
the 222nd when their 90 and 120 s ran out.

## Choices in the benchmark

**A model made of sums.** Checking every listing against a second catalog of 50 million files would have cost the
generator gigabytes, and its collections would have shown as the cluster's latency. The model keeps, for each slot of each
table, a count and a sum of hashes per saved change. That is enough to judge any listing at the index it is labeled with.
The tests plant ten kinds of wrong answer.

**Probes on a budget.** Listing every change on every reader is 120,000 requests a second at 2,000 changes. The readers
get 4,000 in all. A probe starts after the acknowledgement, so the figure is an upper bound.

**A delete as the maintenance that is due.** Retention and rollups wait for a clock that ticks every 250 ms, which is more
than the gap being measured. A user delete is due when it is saved, and goes through the same gate.

## What the benchmark got wrong

- **It left out the changes that suffer most.** A trial first counted only changes scheduled after the fault, and etcd's
  longest wait in a hand-over read 5 ms. With those in flight included it is 206 ms: a few are dropped and wait for the
  client's retry.
- **Its client could keep a cluster down.** It resent every 200 ms, and every 5 ms after errors. At 2,000 changes a second
  the baseline's second crash never ended: 711 changes failed after 30 s. etcd with 60 learners did not finish its trials
  either. Patience now doubles, and starts from the usual wait.
- **Sixty readers took the writers' cores.** Each scheduled for all 32. etcd's learners were given two cores and a low
  priority, so Keelson's readers can have the same (`--small-readers`).
- **A wrong guess about rolling restarts.** Changes waited 40 / 71 ms, and a restarting writer did open its port before
  it probed the bucket. Swapping the two left 56 / 69 ms.

## What it found in the product

A profile at 16,000 changes a second put 57% of a reader's time in listings that looked 69 s back to answer for 100 ms,
and showed that applying a change took 7.6 µs: on 68 processes, 33 cores at 64,000 a second. Finer span classes, learners
that keep no ids, and paced feeds followed. With 60 readers, the top rate under 50 ms went from 2,000 a second (16,000
read 76 ms) to 16,000, 24,000 and 24,000 in three runs. Without the pacing, in the runs between those, it was none, 2,000
and 16,000.

## Beside a later build

The baseline, commit `66877fd` and tuned etcd ran in turn, three times. Each cell holds the three runs.

```sh
keelson bench --writers 5 --readers 60 --compactors 3 --small-readers --rate 300 --burst 3000 --files 1000000 --trials 4 --pause 300ms [--binary OLD]
```

| | Baseline | `66877fd` | Tuned etcd, 4 learners, 10,000 files |
|---|---|---|---|
| Save gap after a crash, median of 4 | 1,381; 1,498; 1,416 | 64; 47; 50 | 346; 321; 353 |
| After a freeze | 1,589; 1,570; 1,626 | 172; 109; 120 | 428; 311; 363 |
| After a transfer | 47; 31; 37 | 18; 9.4; 9.9 | 13; 9.1; 6.7 |
| Visible p99 on the worst reader, 10 s with one burst | 1,007; 735; 455 | 475; 88; 86 | 22; 8.6; 8.6 |
| Leader's cores | 4.2; 5.0; 5.0 | 0.97; 0.77; 0.81 | 1.3; 1.0; 1.0 |
| Cold reader, median of 4 | 1,241; 788; 438 | 369; 531; 275 | |
