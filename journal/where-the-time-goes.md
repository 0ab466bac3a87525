# Where the time goes

## The questions

One machine of 32 cores cannot hold the design scale: seven writers of 8 cores, 12 compactors, 400 readers, the bucket and the load. So a cluster of separate machines is asked:

1. At 7 million points a second, 100 million files and 10,000 changes a second, how far is a window and a write from the hardware's limit, phase by phase, in calm and through each fault?
2. Are the machines computing, sending, on disk or waiting meanwhile, and why are the last ones last?
3. At what load does the cluster stop keeping up, and what gives way first?

## The run

This is one run of b27aac5c with [a stopwatch](where-the-time-goes.patch) in its steps, on 31 virtual machines of 8 cores and 32 GiB, 3 ms apart, with TLS.
Seven were writers in three zones, six held 12 compactors, eleven held 404 readers, and three made the load. Four held a stand-in bucket in memory, which takes 40 ms, or 300 at p99, and carries 85 MB/s for each request.

```sh
keelson bench outside --url URL --files 100000000    # only to load the catalog
keelson bench outside --url URL --files 0 --rate 10000 --go-client
keelson bench windows --url URL --files 0 --rate 20 --feed C --gateways 500 --gzip --window 1m,2m --queries 200
```

That is the design's size, except that there were 200 queries and about 1,000 listings a second, and the changes went to new tables beside the 100 million files.
It ran for four calm minutes with 154 readers. Then 250 more joined in two minutes, and the leader was killed as both tiers fell due. The generators checked 13.9 million answers, and none was wrong.

**The machines were not steady.** Their hosts withheld 6 to 29% of the writers' cores in calm, and up to 59% of a bucket machine's. Traffic goes through tunnels, which take 0.3 cores of a writer and can use only one. Clocks agree to some tens of milliseconds.

## The table

Times of windows are in seconds from when the window is due. A range covers four calm minutes, or two windows of the second tier. One writer makes a window, so its steps have one time.

| Phase | Half of the machines | 90% | The last | The limit | Why the last were last |
|---|---|---|---|---|---|
| **A minute, in calm** | | | | | |
| Seven writers have summed its flushes | −0.25 to −0.07 | | 0.08 to 0.11 | 0 | They wait for the last posts. No one writer was always last. |
| The leader has encoded 7 million rows | | | 1.07 to 1.72 | 0.20 | More work: one machine does it all, and its host withheld a quarter of its cores. |
| Its last part is uploaded | | | 1.33 to 2.28 | 0.27 | It waits for the slowest of the bucket's answers. |
| Whole on 154 readers | 1.40 to 2.42 | 1.44 to 2.44 | **1.48 to 2.47** | **0.28** | Not traced. The tail is 0.03 to 0.06 s. |
| **The second tier, in calm** | | | | | |
| It begins, once the minute has landed | | | 1.48 to 2.43 | 0 | It waits for the first tier. |
| The minute is decoded and added | | | 2.27 to 3.52 | 0.05 | More work, on the leader alone |
| Encoded; uploaded | | | 3.51 to 4.69; 4.02 to 5.60 | 0.45; 0.52 | The same |
| Whole on 154 readers | 4.06 to 5.66 | 4.09 to 5.68 | **4.14 to 5.69** | **0.53** | |
| **Through the leader's crash** | | | | | |
| A change is saved | | | 0.18 | 0.02 | The election |
| The successor begins the job | | | 0.64 | 0.10 | It waits for commits, which took 0.12 s each just then. |
| Encoded; uploaded | | | 1.92; 2.17 | 0.30; 0.37 | As in calm |
| The minute is whole on 384 readers | 2.34 | 2.60 | **24.2** | **0.38** | They had just joined, were ready, and then fell behind on machines that ran 40 readers each. |
| The second tier | 4.62 | 5.15 | 24.2 | 0.63 | The same readers |
| **A new reader is ready**, from its start | | | | | |
| The first 150 | 1.1 | 1.6 | 2.1 | 0.2 | |
| The next 220, in two minutes | 1.7 | 7.1 | 39 | 0.2 | Their machines were 58% busy, and hosts withheld up to 47%. |

The limit of a window is 1.6 s of CPU [to gather, compress and send its rows](seven-million-series.md#the-floor), spread over the leader's 8 cores. To that come one upload of 70 ms for the last part, and 10 ms to commit and feed it.
The second tier adds the same CPU in the same job. A takeover adds an election and two calls to the bucket. A reader needs about four calls in turn. The limits take each call at its median, and the slowest of many uploads would add about 0.25 s.

| A write of 14,000 points, in calm: 60,000 of them, ms | Typical | Slowest 1% | The machine is |
|---|---|---|---|
| Receive; parse | 2; 2 | 31; 15 | Computing |
| The pause between flushes | 33 | 95 | Waiting for a timer |
| Reserve an index | 31 | 221 | Waiting for a commit |
| Encode | 5 | 38 | Computing |
| Upload | 58 | 359 | Waiting for the bucket |
| Commit | 30 | 191 | Waiting for a commit |
| The archive | 117 | 433 | Waiting for the bucket |
| **The whole** | **341** | **862** | |
| The limit: one upload and one commit | 50 | 310 | |

A write computes for 4% of its time, and waits for the rest. The writer whose host withheld the most cores, 29%, had 31% of the slowest writes. A commit takes 30 ms here, where two round trips and a sync need 7.

| Share of each machine's cores, over two calm minutes | Computing | Withheld by the host | Waiting for the disk | Idle | Sent, MB/s |
|---|---|---|---|---|---|
| The leader | 51% | 26% | 0.8% | 23% | 27 |
| The six followers | 42 to 45% | 6 to 29% | 0.6% | 28 to 50% | 15 to 34 |
| The successor, in the 4 s after the crash | 78% | 3% | 0.2% | 18% | 118 |
| The other followers then | 43 to 53% | 8 to 28% | 0.3% | 28 to 39% | 34 to 75 |
| Compactors | 23% | 12% | 0 | 65% | 3 |
| Small readers, 15 to a machine | 35% | 14% | 0 | 52% | 1 |
| The bucket | 14% | 12% | 0 | 74% | 103 |

Those shares are from the kernel's counters, read each second. The writers' disks were busy for 9 to 23% of the time. The writers used 20.7 cores together, which is 2,960 ns a point with the changes and the feeds.
In a minute's profile, folds took 26% of the leader's CPU and 30% of a follower's. Parsing and flushes took 13%, the collector 8 to 10%, applying the log 7 to 8%, and a follower's feeds 14%.

## What it says

- **A window is 5 to 9 times its limit, and the second tier 8 to 11 times.** It is not the tail: 90% of the readers have it within 0.1 s of its landing. One machine computes, while six that hold the same sums are half idle. So give the leader less to do as a window falls due: encode ahead or on the followers, and make both tiers in one job.
- **A write is 7 times its limit, and mostly waits.** It passes two commits, a pause, an upload and the archive in turn. So change how those are coordinated. Cheaper parsing would gain nothing here.
- **Every writer sums every point,** which is the largest use of CPU, and why more writers add little.

## Past the limit

About 25 s after the crash, one bucket machine lost 59% of its cores for half a minute. **No window became whole in the next seven minutes**, nor in the 25 s after the load had ended. The freeze and the handover that were planned fell into that time, and gave no figure. So 10 million points a second were not tried.

- Calls timed out, the writers dialled again, and 2,600 dials timed out. The tunnel of first one bucket machine and then another was pinned at one core for minutes, while it carried only 60 MB/s. That limit is the rig's, and not S3's. Whether the redials kept it pinned was not shown.
- The lead moved five times for `sick: bucket`, though the fault was shared.
- Rollups read their minutes from the bucket again, failed on single reads, and were parked after five to nine attempts. Ingest went on meanwhile, at 20 to 160% of its rate.
- `status` named the late rollups and the failing reads throughout.

So a quarter of the keys being slow stops all rollups, where it should only slow them. The likely causes are that one failed read ends a whole job, that maintenance does not come before ingest, and that the lead moves on a fault which all share. None was tried alone there. [Two have since been reproduced and fixed](bugs/one-ailing-machine-of-the-bucket.md).

## Other finds

- A table's first window took 23 s. It has no stripe tag until its first merge, so one core sums it.
- A writer needs about 7 GB of disk for 100 million files, and the room to rewrite that. On 8 GiB one writer could store no snapshot, and then [gave wrong advice as it restarted](bugs/replaying-writer-advises-a-restore.md).

## A later build, on one machine

**The full size was not run again** after the fold, merges and the pace of writes were rewritten. These are three runs of b873dcfb through crashes, and three of 385e2142 in calm, at 1.96 million points and series a second.
Five writers shared one machine, with windows of 20 s. [Another entry](figures.md#the-main-job-beside-b27aac5c) has the commands, and b27aac5c beside them.

| ms | Measured | The limit | The limit is |
|---|---|---|---|
| A window is whole, in calm | 403 to 454 | 135 | 0.45 s of CPU on 8 cores, an upload, and a commit with its feed |
| Through a crash: a change is saved | 68 to 131 | 20 | An election |
| The window is whole | 503 to 751 | 235 | As in calm, with the takeover |
| A commit, at the median | 19 to 21 | 9 | Two round trips and a sync |
| A write through the crashes: median; p99 | 246 to 263; 556 to 596 | 50; 310 | One upload and one commit |

The limits are those above, with the CPU scaled by the number of rows. They are estimates. So a window is 2 to 3 times its limit, and a write 5 times.
The benchmark prints only these totals. It does not time the steps within a window or a write, so this table cannot say which of them has shrunk. It has no second tier, real network, large catalog or crowd of readers,
and its multiples cannot be compared with those of the full size.

[At c8b3ab21](figures.md#the-main-job-beside-b27aac5c) a write's median is 4 times its limit, and a window through a freeze or a handover 2 to 3 times. The save gap through a crash is 6 to 9 times its limit, and why was not traced.

## Seven million on one machine

[The manual](../docs/performance.md#seven-million-on-one-machine) has the runs. This is a profile of all five writers, over 15 calm seconds of one of them. It has no steps of a window, only processor time.

| Cores | |
|---|---|
| Each writer | 1.6 to 1.8, and 5.4 to 6.7 GiB |
| The load, with its proxies | 3.1 |
| The compactor; the bucket; each of two readers | 1.3; 0.8; 0.4 |
| Idle | 17 |

| Share of the writers' time | |
|---|---|
| Reading files, for folds and the checks of merges | 44%: adding 18, finding the series 10, decoding 9 |
| Taking writes | 24%, of which parsing is 17 |
| Flushes | 10% |
| The loop of consensus; the collector | 3%; 2% |

So a point costs the writers 1,150 to 1,650 ns, and half of the machine is idle. All five writers had alike processor time and memory, so all probably still folded: a writer stays an heir for five minutes.

The first run on this machine was far worse: the second tier's first window took 17 s. Two causes were mixed in it.

- The table had no stripe tag before its first merge, which waits for 500 files or a lull. A busy table is now merged at 4 MiB.
- That did not cure a first run: it then took 14 s, with 11 cores in the kernel and 17% of the writers' time in `memmove`. The same command later on the same machine took 3.2 s, with 3 cores in the kernel. A fresh virtual machine's memory is slow when it is first touched. Later runs touched it beforehand.

So the earlier merge was never measured by itself. A writer's 5 to 7 GiB, where its sums need 2, is what makes it so sensitive to that, and was not traced.
