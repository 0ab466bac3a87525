# What grows in two hours

An earlier long run saw the bucket rise from 2.4 to 3.0 GiB in its last half hour, for no known reason. A model that wrote none of the product added series that churn and a standby to `bench endure`, and ran it again on a3fa09d8.
[The manual](../docs/performance.md#two-hours) has the command and the totals. Both buckets were also listed every two minutes, which gave these figures.

| MiB | Minutes 35 to 60 | 60 to 90 | 90 to the end |
|---|---|---|---|
| Raw points | 548–579 | 526–576 | 556–584 |
| The rollup of minutes | 203–229 | 180–231 | 205–250 |
| The rollups of 10 minutes and of hours | 36–58 | 52–83 | 83–97 |
| The series that churn, and their rollup | 26–31 | 27–31 | 28–29 |
| Checkpoints | 131–177 | 145–214 | 149–234 |
| The archive | 10–11 | 10–11 | 10–11 |
| Copies of orders | 2–3 | 3–4 | 4–6 |
| All objects | 995–1,040 | 995–1,087 | 1,083–1,172 |
| The test store's directory | 1,179–1,697 | 1,153–1,669 | 1,470–1,788 |

From the first column to the last, the median of all objects rose by 104 MiB, or 10%.

- **Checkpoints rose by 60 MiB.** About 34 are kept at a time. Their total swings with a period of about 33 minutes, and each peak was higher than the last. The load orders four deletes a second, and the cluster remembers the latest 100,000 deletes and jobs.
  That is the likely cause, and it would end after about seven hours. It was not traced.
- **The wider rollups rose by 38 MiB.** Each erasure rewrites them, and each old copy stays for the grace of 15 minutes. At minute 104 they had 3 MiB of live files in 97 MiB of objects. The rollup of hours never expires, so it grows at about 30 times its own size under this load.
- **Copies of orders never go,** by design. Each takes about 200 bytes. They were over half of the bucket's objects at the end.

**The earlier rise.** The benchmark's `bucket_mib` is the size of the test store's directory, which also holds deleted small objects until its index is compacted. Here that went from 1,153 to 1,669 MiB between minutes 61 and 78, while the objects went from 995 to 1,067.
That swing alone is larger than the earlier quarter, so it is the likely cause, with the growth above. The earlier run's objects were never listed, so this is not shown. The benchmark still reports the directory.

**Memory.** The readers grew until about minute 50, as [their caches filled](bugs/reader-seems-to-grow.md). After minute 60 they gained 5% more, in steps, and the median of the mirror went from 114 to 126 MiB over the three columns. Neither was traced. The standby's objects rise and fall by a third, since the mirror sweeps only now and then.

## Misses

- The three cores were 85 to 95% busy, and the mirror took about 0.4 of one. So its lag here says little. The mirror has [changed since](standby-lag.md).
- One window was whole 16 s after it was due, while the leader was cut off from the bucket for 24 s. Its last post was confirmed only after 14 s, and the window was whole 2 s later. The slow post was not traced.
- The writers logged `the bucket fails every call` 68 times for copies of orders, some of them with no fault in force.
- The standby's rows were not read. The run shows only that its archive kept reaching every confirmed post.

**What failed first.** The load's commits name files that have no objects, and state sizes of up to 80 MB. A mirror makes room for each before it finds that out. In a trial it took 1.1 GiB and lagged by 25 s, partly from its first copy.
Beside a standby those files now state one byte, and the run awaits the first copy. The same trial then took 91 MiB, with a lag of 2.4 s.
