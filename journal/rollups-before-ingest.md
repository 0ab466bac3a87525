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

**Cost.** Senders get 429 while the leader's rollups lag, and one that cannot go to another writer must wait. A pulse has three more fields.
Nothing helps once the fold alone outgrows the leader, since more writers do not divide it. The cluster then takes only what that leader can sum.
