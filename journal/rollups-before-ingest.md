# Rollups come before ingest

**The problem.** A leader whose folds lacked the cores went on taking every write. [Two attempts with weights](admission.md#a-fold-that-lags) had cost a third of the points, since they delayed posts and moved none.
Two other designs had been turned down there: to refuse while a rollup is late would let one parked job stop all ingest, and to have the leader tell the others would stop the cluster after a cold failover.

**The choice.** Time each call of a fold, and each job of a recent window, only while it holds a core or waits for one. From 1.5 s on the leader refuses most writes, and from 3 s of a fold so do the others.
A parked job and a slow bucket run no such clock. A cold fold does, but each of its calls is shorter than the one before, so a call counts only once it has outlasted the quickest.

| Option | What was wrong with it |
|---|---|
| The time since the fold was last current | Reasoned: it also grows while a read hangs, and through a pause of the process. |
| Report the lag as `Load` | Reasoned: a writer that does not fold reports none, so the lead would go to a cold writer just when all are overloaded. The lag has a failing of its own, which only an heir that keeps up relieves. |
| Refuse every write, as `Overloaded` does | Reasoned: a sender that knows only the leader would save nothing. One write at a time still passes. |
| Narrow the whole room to its least (20d38bd4) | Beside a flood, a sender of a twentieth had 81 of about 340 posts refused. Light senders are now told apart by the last 128 writes. |
| Time only folds and live jobs (20d38bd4) | Additions of late posts took up to 30 s, while ingest kept its share. |

With a leader of one core and two idle followers, the latest window fell from 17.1 s to 4.5 s, in one run each. Of 6,310 attempts 1,715 were refused, where 34 of 4,734 had been.

`keelson bench overload --readers 1 --store-delay 40ms --feed C --window 10s,30s --duration 60s --writer-cores 1 --times 2` then ran once for each build, with three writers on five cores of a busy machine.
Every point was counted in both tiers. The last three builds have the other fixes of [revisions](bugs/late-posts-made-each-window-again-and-again.md) and [memory](bugs/late-windows-queued-for-unused-memory.md) too.

| Build | Fits, million points a second | Saved, of that | From a window's last post until it is whole: median; worst, s | The modest sender's refusals | Elections |
|---|---|---|---|---|---|
| Before (8fd7eef8) | 2.0 | 80% | 44; 52 | 0 | 0 |
| The room narrows (20d38bd4) | 1.6 | 111% | 8.4; 9.7 | 81 | 0 |
| Light senders are told apart, but count the flood's bytes | 1.8 | 70% | 13; 37 | 58 | 0 |
| And recent revisions are timed | 1.5 | 147% | 11; 27 | 27 | 1 |

So **the target of 5 s is missed on one core**. A window waits 3 s to be sure that it is quiet, and an addition of over a million late points then took 2 to 9 s, or up to 30 beside others.
Single runs differ by more than the last three builds do. Light senders have since stopped counting the flood's bytes, which was not run here.

**Cost.** Senders get 429 while the leader's rollups lag, and one that cannot go to another writer must wait. A pulse has three more fields.
Nothing helps once the fold alone outgrows the leader, since more writers do not divide it. The cluster then takes only what that leader can sum.
