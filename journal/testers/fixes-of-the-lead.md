# The lead, the fence, and the late fixes

The tester is a model. It read the fixes up to 7d13d0b6 and tried them on real processes, on a crowded machine. It found no loss and no wrong answer.

## Finds

Each stops work, repeated, and passes with its control. Each is a gap in a fix, and none a regression.

1. `followers-seals-let-a-leader-that-cannot-store-lead-on`. With five writers, or an error that is not retried, the followers seal every key. The leader's 412 then counts as a match.
2. `many-stalled-gateways-shut-out-the-others`. Forty stalled bodies of 1 MB, or a large one under a shared token, get 13 of 13 other writes refused.
3. `damaged-head-keeps-the-lead-on-a-denied-writer`. Trials still fail on a damaged head. With a deleted one the lead moves in 0.9 s.
4. `gateways-429-makes-a-wrong-date-stick`. A 429 counts as the store's acceptance of a wrong time.

## What held

- **The fence.** By reading, a damaged head needs the same proofs as a deleted one, and a follower's seal can only refuse a write. In 20 rounds of damage, pauses and held swaps, 71 swaps in 21 terms never went back, and the rollup had all 436 points. Neither rolled-back writers nor writers that outlived a restore replaced a damaged head.
- **Promotions** that were broken off after 1 to 8 writes, followed by a restore, an erasure and a second promotion: 11 of 11 had every point and a clean audit.
- **Doubts.** After lost points, none of 11 kinds of table was called whole.
- **Copies** under six mixes of drops, undos and deletes. Drills' backups were refused, also beside a standby and from a later epoch.
- **Heirs** of a policy file kept their rows through an outage, and otherwise expired.
- A reader joined an idle cluster. Two writers were removed, and listed as non-voters meanwhile. Ten pauses of a preferred writer cost 7 elections. Two earlier scripts of moves at level 7 pass.

## Changed tests

- `checkSurvivors` is narrower, and soundly so. Everything confirmed after the fence, or saved before it, is still demanded. The check of "every commit" is unchanged.
- The lead's five are as strict, given the new behaviour. But the fault of `...AreNotStoredGivesWay` also fails keys that have an object, which hides find 1. The runbook's scene no longer damages a head.
- The mirror's test of a removed standby and `checkPromoted` are stricter.
- **Weaker:** `...ThrottledMoreThanTheOthersMostlyGivesWayInTime` allows 9 of 200 seeds to be late by any amount, where none was allowed. `OnABusyNode...` has no bound on the large query. The warming tests override the product's 1 s and 10 s.
- The ceiling of 20 s was indeed idle. All four uses of `Rarely` are stricter, one only slightly. The burst's test keeps its ceiling. `writeLines`, the sparse write and the veiled rounds are stricter.
- Not listed: 7d13d0b6 asks with another command, and retries. By hand, the first command still names the promotion. 1974d3c7 rightly judges no undo with a future id.
- Not read in full: the seeds' new draws and e2e/faults.

## Leads

- The preferred writer's case once ended with "writer-2 holds every saved change" unmet for 10 s, under heavy load. Its logs were not kept. Eleven more runs lacked nothing.
- A promotion's printed vouch skips an hour that a hidden drop has frozen, so that hour stays in doubt after the undo.
- By reading, a promotion that has leapt no longer names backups' absent objects.
- Only read: failing chores, the lost read, 0739522a and dbc456bd.
