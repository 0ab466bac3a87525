# A long job had a writer with little ingest refuse points

**Found** by the tester (a model) of [the fix for a buried leader](buried-leader-kept-the-lead.md), with the script `new-rollup-sheds-a-modest-ingest`. Once a rollup was set on a table with history, 32 of 600 small posts into another table got 429.

**Cause.** Any live job that held a core for 1.5 s made the leader refuse, though ingest was not what slowed it.

**Fix.** For the sake of a job, a leader refuses only while writes hold a quarter of them.

**Wrong guess.** To ask the same of a fold's lag left a buried leader's window 8.6 s late, in one run on a crowded machine.

**Cost.** A late job leaves ingest that quarter.

**Test.** `TestWritesCrowdTheCoresOnlyWhileTheyHoldAQuarter`.
