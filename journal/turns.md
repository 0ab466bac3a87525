# Turns, as a backstop

## The problem

[Trials](trials.md) move the lead on proof: a follower passes a small check, and the leader fails it. A fault that no check shows moved nothing, and testers kept finding such faults.

## The options

| Option | |
|---|---|
| Turns alone, with no trial ([the patch](lead-by-turns.patch)) | Not built again. Every damaged file and every denied folder would cost a round of terms. Worse, a successor must seal the failed job, so one folder that fails for all would stop every table after the first turn. |
| Turns whatever a follower's checks say, beside the trials | Not built, for the same two reasons. |
| Turns for a follower that has passed every check, with no check on the leader | **Chosen.** A check can only keep the lead from moving, so a fault that it misses costs terms, and no longer stops the work. |

So the small trials stay. They move the lead in about a second, and on a throttled store they are the only sound comparison. What went is the leader's side of each costly check. The product did not shrink: the rule and its memory took more lines than those had.

A turn needs trials with no failed request. Otherwise a store that fails by chance for all would pass the lead round, and all the tests that demand no term under such a fault would have had to allow it. Two still had to: a follower can be lucky with a whole job when a quarter of the keys time out, and with its one long upload when six in ten hang.

## What it gains and costs

These are from the tests, in simulated time, with a bucket of 40 ms.

| Fault | Before | After |
|---|---|---|
| The leader's uploads fail as they are stored, with five writers, or with a 400, or only if they have rows | It leads for ever | The window lands within 5 s |
| They hang | 3 minutes, or for ever | Within 8 s |
| Its executor fails after 1.2 s | The lead moves after 6.9 s | Within 5 s |
| It alone cannot read the last input, or store the head | It leads for ever | Within 5 s |
| Uploads with rows fail for all of n writers, for 15 minutes | No term | n - 1 terms at once, and up to 3 more |
| Only uploads with rows take 15 s, for all of three writers | The window lands after 15 s | The first after 29 s and two terms, and later ones after 15 s |

## What failed

- **Only a failure after the follower's pass counted.** That keeps a fault which has ended from moving the lead. But a new leader fails at once and then backs off for as long as its predecessors had earned, so the round took over 20 s. The failure that leads to a term's first trial now counts too.
- **A wait that doubled with each round** cost five writers 11 terms in 15 minutes. It now doubles with each turn.
- **The slowest upload, halved by each quicker one.** Checkpoints made the leader forget it within a minute, and each window of a slow store then cost another round. It is now kept for 10 minutes.
- **Old work went by the failing job,** so with live ingest each new window earned another round: 11 terms in 110 s. It now goes by the table, and a writer has two quick turns at most. A tester (a model) found that.
- **An upload was overdue by its own size.** Many that share a narrow store are all silent until the last is through, so `slow-uploads-set-off-trials` sent the lead round, and took 60 s for 11. All bytes under way now count, and a follower must first get a long upload through.
- **The new names of the checks** meant nothing to the last release, and its own nothing to this build, so a faulty leader led on during a roll. The same tester found that. Both now hear the old names. Only a leader of that release whose long uploads hang waits until its job has failed.

## What is left

A leader must fail twice, so one whose long job fails late gives way one attempt after its first failure. To go by the first would move the lead for every chance failure of an executor.

An upload that hangs cannot be told from a slow one. `trial-on-a-store-that-answers-early` demands that 8 s for 4 MB move nothing, so a small upload gets 6 s.

## Lasting seeds

There was time for far fewer than the 3,000 that were meant, on builds that kept changing.

| Seeds | Failures |
|---|---|
| 300 from 910000000 | None |
| 300 from 911000000 | At least one. The script dropped their numbers, and a second run ended at the first: 911000112, an undo that was refused too early. |
| 911000112 again, on a later build | A rollup waited 44 s. The leader's executor hung, and it was cut off from the one sound writer. The writer between them was barred from the lead, since it had lately saved nothing and its full links could not show that they work. No fix was tried, as lifting that bar risks a leader that saves nothing. |
| 500 from 920000000 | One: 920000536 wrote the ledger just over 6 times a second on a full link, which is a known issue. |
