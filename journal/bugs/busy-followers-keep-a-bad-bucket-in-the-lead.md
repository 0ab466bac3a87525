# Busy followers kept a leader with a bad bucket in the lead

**Found** by the simulator: lasting seed 943,006,568, at ce68ef2. A developer (a model) traced it.

**How it showed.** Two writers had full databases, and the third's bucket throttled nine calls in ten. They handed it the lead three times. The third time it stayed for 13 s, and no rollup landed.
Aimed at, the case took up to 16 s beside loaded followers and 21 s beside starved ones, against under 6 s beside idle ones.

**Cause.** A successor must bring no strain as great as the one that it relieves, and all four kinds were compared by their numbers. A bucket that lets a call through each second has a strain of about 1,
so a load of 2.4 outweighed it in both directions. But load and CPU only slow the service, and the bucket stops maintenance.

**Fix.** A leader with no bucket compares only disks and buckets. A leader that is short of CPU, or loaded, hands nothing to a writer whose bucket is troubled and clearly worse than its own.

| 3 writers, 2 of them busy | Before | Now |
|---|---|---|
| The third leads as its bucket goes bad: the worst of 96 rollups | 21.4 s | 5.7 s |
| It follows with a bad bucket: new terms in 24 runs of 40 s | 53 | 0 |

**Wrong guesses.** The trial should have moved the lead, and spent 9 s on one match. Against a pass of eight runs, a leader that gets through one time in nine takes very long to look worse than luck.
Wider rounds at the gate would help little, and would crowd the head, so they stay narrow. Barring only a bucket with a strain of 1 let the lead go back and forth six times, since one failed call leaves 0.9.

**Cost.** A busy leader stays if every better writer has failed a call in the last 3 s, or takes over 450 ms for one, while its own bucket is sound.

**Tests.** `TestALeaderWhoseBucketComesAndGoesGivesWayToBusyFollowers` and `TestABusyLeaderHandsNothingToABucketThatComesAndGoes`.
