# No trial runs a job

## The problem

A leader that fails at maintenance must give way, and a fault that all writers share must move nothing. To tell the two apart, each follower ran the failing job eight times, and then the leader did too.
Testers (models) gave five writers a store that takes 400 kB a second, and 2.9 MB of rollups. The leader called its uploads stalled by a fixed rate of 4 MiB/s. The followers' runs then filled the store, and each match ended the leader's real upload.
Nothing landed in 80 s, and 120 MB were sent. The search for a better leader was the load.

## The two designs

**Small checks.** A follower tries what the work needs: one read of 4 KiB, one write that cannot land, and one call to the executor on a file of up to 64 KiB. The leader must match each of them by itself.

**Turns.** Nobody checks anything. A leader that has been behind for 3 s hands over, and that wait doubles with each turn that it has had in vain. [The patch](lead-by-turns.patch) has that rule and the script for this table. It only switches trials off, and some 700 lines could have gone with them.

These are three seeds of the simulator each, with five writers. A fault of all lasts for a minute.

| Fault | Small checks: terms; longest wait of a rollup | Turns |
|---|---|---|
| The leader's uploads are denied | 1; 0.8 s | 1; 3.0 s |
| Its reads fail | 1; 0.9 s | 1; 3.0 s |
| Its executor hangs | 1; 3.3 s | 1; 4.5 s |
| It alone is refused seven requests in ten | 1; 2.1 to 5.6 s | 1; 0.8 to 3.6 s |
| Every writer's uploads are denied, or reads fail | 0 | 11 |
| Every executor hangs | 0 | 9 |
| All are refused seven requests in ten | 0; 17 to 60 s | 6 to 8; 21 to 27 s |
| Every upload takes 6 s | 0; 6 s | 5; 37 s |
| A quarter of the keys time out | 0; 27 to 56 s | 7 or 8; 17 to 60 s |

Turns are far simpler, and find every fault of a leader in the end. But each handover ends the uploads that are under way, so a store that is merely slow lands nothing until the wait has outgrown it. That is the collapse again, by another route. Small checks were kept.

## What each change gains

| Change | By itself |
|---|---|
| No trial runs a job, and a match ends no call that waits for the bucket | On the slow store the windows land after 15 s, and the followers send none of the 8.3 MB. The rest is the leader's own copies of its uploads. |
| A job's large uploads earn their copies | With that too, they land after 10 s, and 3.9 MB are sent. |
| Requests are compared, and not runs with their repeats | A leader that is refused nine requests in ten, beside followers that are refused three, gives way in time. It had stayed for half a minute. The rule of the lead that stood in for this is gone. |
| An upload goes by its bytes that leave, and by the store's last rate | Only the first uploads on a slow store count as stalled. |
| A leader is behind until its failed work has landed | A lost match needs no timer to outlive the retry. |

Rows later grew by a sixth. The windows then took 12 s, which let a third unearned copy through, and 5.1 MB were sent for 3.4. Those copies were for a silent store that has returned, so one that answers other requests all along now gets one in 15 s, in place of 5.

## A follower that has trouble of its own

A leader with no bucket gave way to a follower that had got through for long enough, and that time grew with the follower's own failures. No setting served both ends.
Beside followers that are refused three requests in ten, the script's 6 s were missed once in a hundred shifted runs. On a bucket that fails six in ten for all, the lead moved once in 200.

The race is now only for a follower with at most two troubled calls in its last 24. Any other needs a trial of the gate, which weighs its count against the leader's. The hurried calls of such followers are gone.

| Seeds of that script | Median | p99 | Worst |
|---|---|---|---|
| The race, 400 | 3.9 s | 5.0 s | 5.7 s |
| A trial that gives up once failures lead by four, 200 | 3.0 s | 5.2 s | 6.0 s |
| By seven, 600 | 3.0 s | 3.8 s | 5.2 s |

The known issues kept the move of once in 200 after this fix, with no test. It has not shown since: in none of 1,000 idle runs of 10 s, nor in 360 runs of 20 s under load.
Half of each were throttled, and half failed in every way that the simulator has. `TestABucketThatFailsMostRequestsOfAllMovesNothing` now holds that.

To drop the race altogether was not built. Against a bucket that hangs, a trial takes over a second longer.

## A long upload that hangs

At first the long upload was checked only after two attempts had failed. A leader whose uploads of over 1 MiB hung then led on for two to three minutes, and the limit of its test had been raised from 10 s to fit.
The limit is back. A stall now says whether the upload is long, and if that is still silent 4.5 s later, each follower sends one of its own. The leader gives way if four of its own fail, while short writes work. The rollup lands after 8.9 s.

| Option | Why not |
|---|---|
| One handover once nothing has landed for some seconds | Each fault that all share would cost a term, and the same test demands none. |
| The check at the first stall | It would add 1 MiB for each follower to a store that is merely slow. |
| The leader's 14 runs in a row | Each takes 1.75 s to fail. |
| Its 14 runs at once | They would fill a narrow link that every writer has, and so move the lead. |

Four runs are weaker evidence than the one in a million of the other checks. If only long uploads hang, by chance and for all writers, a leader whose upload and its copies have all hung loses to a pass with the fourth power of that chance.

## What failed

- **A long upload that decides by one stall.** A follower's got through by its repeats, and the leader's waited for its limiter. That moved the lead once or twice in five minutes on a store that throttles all. Each is now sent once, and counts only after a short one has worked.
- **Copies of a check's requests.** On an ailing key a follower got through by them, while the leader's work had spent its budget for copies. That moved the lead. Each request is now sent once.
- **Passes of 16 successes.** Beside a follower that is refused three requests in ten, a leader that is refused nine was late in 4 runs of 60. With up to 32, none of 94 was.
- **A body in the write of a key that waits for its seal.** The check of P3 rightly took that for an upload before the gate. Only keys beside the real ones get a body.
- **All checks of the gate at once.** With a damaged head, each follower made ten requests a second. The gate is now passed once before it is measured.

- **No copy of a large upload at all** was not built. One lost request would hold a live window for 24 s, and so would the end of an outage.

## A fault late in a job

Small checks alone had a regression. A leader whose executor failed only on a whole job, as for want of memory, led on for good, where the last release had moved the lead.

| Option | |
|---|---|
| One handover with no evidence, after half a minute | Not built. Every damaged file would cost a term. |
| Followers run any job that has failed often | Not built. On a slow store that is the load which began all this. |
| They run it only if the executor has failed twice while its reads worked, and upload nothing | **Chosen.** In simulated time the rollup lands after 3.0 s, or 4.5 s if the call sticks. A job that the bucket fails is never run. |

A job that fails for all, as on a damaged file, is rehearsed at most 8 times in 8 minutes by each follower. At first it was 29 times: the record of its rest was forgotten just as the rest ended.

The simulator then drew a run with an older fault. A follower with a troubled bucket was in a trial when it won the lead, and that trial ran on for 12 s. Trials and matches share one task, so it answered no pass meanwhile, and a rollup was late. A pass now ends that trial.

## An executor that fails slowly

The leader had to fail 14 calls in a row to lose a match. Each waits for a core and for its file, so that took 13 to 20 s on a busy core or a slow bucket. Two of 300 new lasting seeds failed so.

| Option | |
|---|---|
| Give up after 1.5 s of failures | Kept only for rehearsals, which must not compete for memory. For the small call it would leave two runs as the evidence, so slow executors that all fail by chance would pass the lead round. |
| All 14 at once | Not built. An executor that sticks would leave 14 calls behind, of the 16 that a table may have. |
| One alone, then seven and six side by side | **Chosen.** The evidence is the same, in the time of three runs. |

With calls of 0.8 s a rollup waited 13 to 16 s in each of ten seeds, and now waits 5.3 s in the median of 20, and 6.3 s at worst. The simulator lets calls wait side by side. If each needs 0.8 s of one core for itself, they stall instead, which also loses the match.
A job that fails after 1.2 s cost the leader its term after 22.7 s, and now does after 6.9 s.

## Bursts of trials on a throttled store

Traces showed two causes.

- At three refusals in ten, a checkpoint fails by chance now and then. Its next attempt lands a quarter of a second later, but each follower had by then sent 150 requests. A follower whose own calls fail now waits for that attempt, unless the job is a rollup or a delete. So those can still cause such a burst.
- At seven in ten, the leader is often cut off for 1.5 s, and a follower that has not yet seen enough failures tries the gate. Each kind of request went on until its own failures led by seven, in ever wider rounds.
  The lead is now counted over all kinds too, and a round grows only by the lead of the successes. Such a trial takes 19 requests in the mean, and took 36.

| The most that throttling multiplies five writers' requests by, in 10 s | Seeds | Median | Worst | Over the limit of 2.5 |
|---|---|---|---|---|
| Before | 30 | 1.87 | 2.72 | 1 |
| Both changes | 100 | 1.85 | 2.22 | 0 |

The bound on any 30 s was then put back from 1.5 times the budget to 1.2, and failed in one of 20 seeds, with 37.8 requests a second for 37.2. One follower had still made two trials while a checkpoint was failing. Why it did not wait was not traced.
So that bound is again an expected failure, under the ceiling of 1.5.

To have the leader check itself before any follower does was not built. It would delay every handover, and the job's own next attempt is a better check that costs nothing.

## A throttled leader of throttled writers

In a bare majority the leader is refused nine requests in ten, and its follower three. The table gives a rollup's longest wait in the same 300 new seeds. Each change draws other runs, so the counts of late seeds differ by little more than chance.

| Build | Median | p90 | Over 10 s |
|---|---|---|---|
| Before the changes above | 4.2 s | 5.9 s | 1, and 1 of 100 other seeds, which took 18 s |
| Every job that was throttled once waits for its second attempt | 4.3 s | 6.8 s | 6, and none of 200 others |
| That, and a throttled upload goes on at fresh keys | 4.1 s | 6.6 s | 5 |
| Both, with the wait bounded to 1.5 s | 4.2 s | 6.7 s | 6 |
| **Kept:** no rollup or delete waits | 4.0 s | 6.1 s | 5 |
| That, and a follower with a pass is a candidate though it calls itself outnumbered | 3.8 s | 5.9 s | 3 |

The last was not kept, since a follower that really lacks a majority could then be handed the lead. The traces show four causes, which [were fixed later](bugs/rollup-is-late-among-throttled-writers.md).

- After a prompt handover, the new leader's own uploads and seals are refused for 5 s or more.
- The follower's own calls fail for seconds, so it is no candidate while the leader has no bucket to lend it.
- The leader lands or passes just often enough not to count as behind for some seconds.
- A match against a poor pass takes several rounds, or is won by luck.

`TestALeaderThatIsThrottledMoreThanTheOthersGivesWayInTime` plays 27 seeds with its reruns, so any change of timing has a chance of about one in four to fail it.

## New lasting seeds

| Build | Seeds | Failures |
|---|---|---|
| Before the changes above | 300 | 2, both with a leader whose executor failed slowly |
| After them | 350 | 3 |

One of the three was a fault of the simulator's own check, and is fixed. The others are open. Seed 882000816 waited 10.3 s behind a throttled leader whose executor also failed, among writers on a slow bucket.
Seed 882001064 waited 13.9 s where 13 are allowed: a starved leader gave way to a writer with a troubled bucket, whose upload stalled on a store that lets no writes overlap. Neither was traced further.

## What is left

A fault late in a long job takes five attempts to move the lead: two of the job, a follower's rehearsal, and two of the leader's. That can be longer than P4 allows.

A fault that shows only when an upload to the job's folder is stored moves nothing, as in the last release. To see it, a follower would have to store an object there, which P3's check rightly takes for a write past the fence. [A seal has since been found to do](bugs/leader-that-cannot-store-leads-for-ever.md).

A shared fault that begins between a follower's pass and the leader's match costs a term, if the leader was already behind. With the ailing machine changing every 20 s, that happened in one run of six.
Six of 30 later runs did so too. In each the machine changed after the follower's check began and before the leader's, and seconds lay between, since requests timed out and passes queued for their match.
After the changes above it was one of 51, though none of them aims at it, so that may be luck. The test with three machines in turn therefore stays eased to one.

| Cure, none of them built | What it would cost |
|---|---|
| A second pass after each lost match | A trial more in each handover, which on a slow bucket is already late. |
| The same, only after a match that was lost by silence | Next to no time, since followers try again anyway. But the leader must know when a pass began, and a queued pass looks newer than it is. |
| The leader checks itself first, and a loss counts only if that failed too | No time, but a fault that begins during that first check still costs a term. |

