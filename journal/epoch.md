# Trust in the epoch as a lease

## The problem

A writer must not confirm a change once a restore has ended its cluster, and only the bucket says so. At 79c5c2f the answer was spread over four flags in the voter and ten atomic fields of the node.
Each had come with a bug that a tester (a model) found, and each fix left a twin: [restarts in turn](bugs/restarts-during-a-restore-renew-the-trust-in-the-epoch.md), [late waking](bugs/late-waking-writers-vouch-for-an-ended-epoch.md),
and [a peer's sight](bugs/peers-sight-renews-the-trust-in-the-epoch.md), which stayed open. All three are one mistake. A flag said *that* a writer had trust, and lost *when* the evidence for it was made.

## Options

| Option | What it costs |
|---|---|
| Every answer waits for the archive | Nothing is ever lost. In a prototype a save took 75 ms in place of 4, and none is confirmed while the bucket is down. It is a setting. |
| Confirm only while an entry of the last 40 s is archived | It needs no vouching. But plain commits stop 40 s into any outage of the bucket, and the prototype still lost 1,517 commits of a quorum that ran on. |
| A lease that the archive grants and that work renews | A running quorum outlasts any outage. One that is wrongly declared dead loses what it confirms until it sees the fence. **Chosen.** |

## The design

Every piece of evidence names the moment from which it counts, and the standing is derived from two leases. [The manual](../docs/internals/epoch.md) has the rules.
A request to the bucket carries its moment too, so an answer that has waited through a pause needs no counter to void it. That removed the search counter, and the compare-and-swap on the identity.

Level 4 differs only in what counts as proof. The node keeps three atomic fields: the machine's last status, and two notes of calls that it has made (the witness is stored; a new bucket has been compared).

## What the model found

[The model](../spec/epoch.pml) holds in 1.1 million states with three writers, and in 11.6 million with four. It catches each of ten weakened rules.

- The first design let any one lender renew a loan, as the old code did. Spin froze that lender with its clocks while another kept the loans alive, and thawed it. Its lease then outlasted the watch, and so did a majority of borrowers.
  Now only a lender whose clock is not behind renews, and two loans fit between the lease and the watch. The first guess, a loan of 4 s, did not.
- A wrong guess: that a lease which starts when the bucket's answer arrives would be caught at once. With one request at a time only one writer gains by it, and a majority hid the bug. The model now also checks a writer that confirms alone.
- The first model had a cursor and a last sight of work for each writer, and took 19 million states. Letting a writer offer after any segment that there has ever been is more general, and far smaller.

## What failed

- The first wiring held every step of a job while the epoch was in doubt, as the old code did. No cluster ever started: the chain begins from a checkpoint, which is a job, and the doubt ends only once the chain has begun.
  The old hold was there for moves alone, so a pulse now says whether its sender could still go back to another bucket.
- A writer in doubt used to refuse at once. With the archive, every start has a doubt of one call after the election, so requests now wait for it.
- Two slow first saves remain: [after a standstill](bugs/standstill-delays-the-first-save.md), and after a move (12.8 s at 2 s a call, on a busy machine). Each is a chain of calls that must come in order.
  Ids are [still kept after an outage](bugs/ids-are-kept-after-an-outage.md): a segment's date comes from the bucket's clock, which is no second source.

## The first save after a restart

The old sight of the bucket ran beside the election. A new entry in the archive can only follow it, and three fault tests missed the 10 s on a machine that was overloaded. The simulator showed that this was no mere noise.
These are medians of seven seeds, in seconds of simulated time, with a bucket that takes 1 s a call.

| Who restarts | 79c5c2f | The first wiring | Only answers wait, and the ledger's ETag is kept | And one read less to find the chain's end |
|---|---|---|---|---|
| All of three | 4.5 | 6.1 | 6.2 | 5.1 |
| All of five | 4.9 | 5.8 | 5.9 | 4.7 |
| Both of a bare majority | 9.5 | 8.8 | 6.1 | 5.9 |
| One of a bare majority | 7.3 | 8.4 | 5.9 | 5.4 |
| The same, after 44 s | 9.3 | 9.6 | 6.7 | 6.6 |
| One of a bare majority, with no bucket of its own | 8.8 | 12.1 | 10.2 | 10.6 |

The first wiring kept changes out of the log until the doubt had ended, so a bare majority paid two more writes of the ledger. Now they go with the term's first entry while the bucket seems to work.
The price is that a change which meets a fence just then gets an unknown outcome, and not a refusal. The two changes in the third column were not measured apart. The last row is still slower than before: it pays for the segment, and gains little from the rest.

Seed 127 of the simulator then showed a worse case. If an outage has outlasted the log, the chain resumes only from a new checkpoint, and writers in doubt waited for that: 22.4 s at 1.5 s a call, and over 30 s in that seed.
What makes a restore lose is a new segment, and not what is in it. So such a writer now adds an empty one, once it has seen a new entry saved. That takes 12.8 s, and stays a known issue: no peer can tell when an empty segment was made,
so each writer needs its own until two can lend their trust.

## Restores in the simulator

The simulator had never restored. To follow two histories at once would have doubled its checks, so it does two cheaper things. It restores a copy of the bucket, which takes no simulated time and can be done at any instant.
And it runs the real restore beside the writers, after whose fence only the promises about restores are checked. The rule on trust needs no restore at all, so every seed checks it: once all writers were down,
or nothing was saved for 45 s, nothing may be confirmed until a later entry is archived.

| Planted bug | The first seed that caught it |
|---|---|
| A restore skips a hole | 1 |
| An answer comes before the archive has it | 1 |
| An object is deleted before that is archived | 23 |
| Borrowed trust is lent on | 249, before the seeds idled a bare majority on purpose |
| The absence of a fence is trusted | 2 |
| Work ends a doubt | 1 |
| A writer that has met the fence goes on | 24 |
| Lost commits are not named | 6 |
| A restore does not wait out its watch | 1 |

A segment that is trusted by its index needs every disk rolled back past the witnesses, which a script does and no seed.

The first 300 seeds found two bugs outside restores: [an id that was spent twice](bugs/sweep-spends-an-id-twice.md), and a sole compactor that gave way to its own earlier report.

## Naming what is lost

A writer's log has the lost commits, but a long outage trims it. So the list comes from comparing two states, the writer's own and the restored one. That loads both, so it is skipped when the log shows no change after the archive's end.
The first version took only the state at the end of the log, where a removal that was never saved hid a confirmed file. Seed 39 of the restores found that.
