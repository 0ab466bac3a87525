# A test of the fixes to elections, the lead and the fence

The tester is a model. It ran unchanged programs as separate processes for 30 minutes, on a crowded machine.

## Finds

| Find | Origin | State |
|---|---|---|
| A fault that all writers share passed the lead round without end, since each new window counted as new work: 11 terms in 110 s. | 30870106 | Passes after 18039a46 |
| Turns kept sealing uploads of 15 s. The first window took 84 s, and 15 s on the release. | 30870106 | 28 s after 18039a46 |
| Beside followers of the other program, a faulty leader still led after 45 s. | 30870106 | Passes after 18039a46 |
| A delete was `erased` beside an old term's object, once the rollup whose seal was owed had been cleared. | 9744f4ed | Passes after 5321d8f7 |
| A lone upload that takes 50 s never lands, though the manual allows 2 minutes. | ea018890 falls short | Open |
| Folders that answer 400 or 500 leave an open job for each window. At 1,024 every table's rollups stop. | The release too | Open |

## What held

- Old uploads to keys whose seals were owed were stored, and none was listed. Other tables went on after 10 to 13 s.
- The earlier checker ran 240 s through a roll from the release, and 200 s with five writers. It found no lost data or wrong answer.
  It flagged three rules: late deletes (the rig leaves old nodes a window of 72 hours), unknown outcomes just after a majority's loss (known), and one restart that met a held lock (unexplained).
- Pauses of 200 and 350 ms cost no term. Twelve of 1.3 s cost two elections and four handovers.
- Five changes that were refused for want of a majority were never applied.

## Tests that became looser

- A search of 1,536 seeds for a rollup that was late in one of 100 became a test of about 27 seeds.
- Two marked seeds and their known issue went because the seeds were redrawn, untraced.
- Faults by chance may now cost a round. A refused result or a locked object may cost a round and three terms.
- A job that the bucket fails may be rehearsed 8 times, not never.
- The simulator excuses a refused seal after 8 s and at any level. The promise says 10 s.
- Freezes that must teach no longer wait now last 1.5 s. After shorter ones a real failover took 1.2 to 1.65 s.
- Plain commits beside a standby are no longer tested to wait for the archive.

## Promises that became weaker

P3: a refused key's upload may be stored, a losing candidate may fail jobs, and one cleared rollup may hold up every erasure. P3 no longer says that going past a key needs level 8.
P4: shared faults cost turns, and pauses may cost five elections in five minutes, where the tests allow three.

## Leads

- A refused key of an interrupted checkpoint stopped all checkpoints for the 45 s watched.
- After a bucket was full for 8 s, a ballast of 3 MiB kept points refused for 15 s more, and the release for 0.2 s. The manual allows 75 s.
- Not run: older programs as peers (only read), renewed leases, a ballast under a real quota, and a restore while a seal is owed.
