# A window that missed its turn waited for a whole backfill

**Found** by a tester (a model): `window-that-missed-its-turn-waits-for-the-backlog`.

**How it showed.** After 7 s with no majority, the windows that had fallen due meanwhile landed behind 30,000 old ones.

**Cause.** Only the newest due window was live. The others joined a backlog that is made in order of time.

**Fix.** A window that was dirty before it closed, and still is, comes right after the newest. The state already has that time, so the rule holds across a change of leader and for an outage of any length. After its minute such a window heads the backlog, and no longer takes the room of the live ones.

**Cost.** A turn looks back over up to 1,024 dirty stretches. A missed window behind more than those moves up as they land.

**Test.** `TestWindowsThatMissedTheirTurnGoBeforeABackfill`.

## Its reads still waited behind the backlog's

**How it showed.** In [the check of the last build](../last-build.md) the case passed only now and then. On a busy machine the windows landed after 8 to 16 s, where the limit is 10, and on an overloaded one after up to a minute or more.

**Cause.** The planner opened the live jobs first, but all jobs of a table shared one line for the bucket, in order of arrival. A backlog of 32 jobs puts up to 8,192 reads into it at once.
In a build that timed them, single reads of the live jobs took up to 11.6 s, on a bucket that adds 0.3 s. The reads of a fold were in the same line.

**Fix.** The reads of a table's live jobs and folds have a line of their own, which takes turns with the others as a table's does. They get no priority, so they cannot starve the backlog.
Uploads still share one line, since a job has few.

**Cost.** A table with both kinds of work gets two turns for another table's one. If all of its reads hang, they can hold three quarters of maintenance's limit on requests, where it was half.

**Test.** `TestALiveWindowsReadsWaitBehindNoneOfItsTablesBacklog`, which failed for both missed and folded windows. `TestABacklogAndOtherTablesGoOnWhileTheReadsOfLiveWindowsHang` passes with and without the fix.

The case ran on three cores of a machine with a load of 25 to 140, through its own proxy and through one in Go with the same delay. These are the seconds until the windows had landed, for each run.

| Proxy | Before | After |
|---|---|---|
| In Go | 3.5 | 1.2 |
| In Go, serving 128 of the slow reads at a time | 9.2, 9.3 | 2.7, 2.1 |
| The case's own, in Python | 8.1, 13.0 | 12.6, 12.2, 4.0, 8.6, 12.6 |

## The queue at the proxy

**This made the case fail in some runs, until [the fix below](#the-burst-after-the-outage).** A tester (a model) had guessed that the backlog fills the case's proxy, and that is the second cause.
After the fix, a live read waited at most 0.23 s in the node, and up to 7.9 s for the proxy. Copies of those same reads were often answered in 0.4 s, and the writes of the head, which wait in no line of the node's, timed out.
The proxy has a thread for each connection, under one lock. One look at it found 417 threads, and 114 connections that it had yet to accept.

Keelson has a part in that. The limit on maintenance's requests goes by answers, and grows by three for a prompt one and shrinks by one for a late one. The open connections answer promptly, so it stayed at 1,024, and the backlog kept 512 reads under way.
A cure would count the requests that are still unanswered, and yet not shrink the limit for a table whose reads hang. That changes the pace of every backlog.
To let the limit grow only while the table's unanswered requests are young was tried, and left a queue of over four minutes in the test. A likely cause is that a copy which finds an open connection ends its original before that has been accepted, so none of them ever grows old.

**Test.** `TestABacklogLeavesNoLongQueueAtAStoreThatIsSlowToAcceptConnections`, expected to fail. It asserts the length of the queue, because whether one live window meets that queue is chance: it took from 3 to 68 s there.

## The burst after the outage

**Cause.** A trace of the limit showed where the case's queue comes from. The outage ends the backlog's requests and their connections, but the limit stays at 1,024. So the first moment afterwards opens 512 connections, and the live windows' wait behind those.

**Fix.** Once under a third of the limit has been used for 2 s, it begins again from what is in use, as TCP's window does. The live reads then go with the first 48.

| Two cores, in turn, seconds until the windows had landed | Before | After |
|---|---|---|
| On a calm machine | 1.6, 1.7, 1.8, 1.9 | Not run |
| Beside a load of about 150 | 4.4, **15.7**, **14.1**, **13.8**; later 3.2, 1.9 | 1.1, 1.5, 1.0, 1.6; later 1.0, 1.1 |

**Cost.** A backlog that resumes takes about eight round trips to reach its width again.

**Test.** `TestABacklogThatResumesAfterALullBeginsWithFewRequests`.

**Left.** A store that accepts only a few connections a second still gets a long queue as the limit grows, so the expected failure stays. To shrink the limit for unanswered requests beside prompt ones was weighed and not built: a store with one ailing machine looks the same.
