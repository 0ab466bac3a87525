# A throttled leader led on while the others' bucket was slow

**Found** by the simulator, in seeds 192 and 176 at level 4. **Fixed.** It lost no data.

**How it showed.** The store turned away nine in ten of the leader's calls, and took 400 ms over each of the followers'. A rollup was 28 s late.

**Cause.** Three rules could have moved the lead, and each just missed. The leader's outages were shorter than a slow follower's luck. Outages add up only against a follower with almost no strain, and slow calls are a strain.
And a slow follower's trial has so few runs that no number of the leader's failures could rule luck out, so long as three in ten of its runs succeeded.

**Fix.** The outages of a leader whose calls mostly fail now also add up against a follower whose trial was spotless. Over eight seeds the rollup's delay went from 4 to 23 s, to 4 to 10. The worst of those is only just within the promise.

**A second case** was late by 0.05 s. A leader with a troubled bucket took 3.6 s over one round of its answer to a trial of the gate, since each repeat was a sign of life. That round now ends after 1.5 s and four of the follower's.

**A wrong guess.** We first blamed a recent change to the pace of throttled followers. Both seeds failed without it too.

**Test.** `TestAThrottledLeaderGivesWayToWritersOnASlowBucket`. The second case has only its seed.

**A third case.** Other changes drew new times, and one seed was 10.2 s late. The followers had read the head just as the leader's job began to fail at the gate, found nothing late yet, and then rested for 2 s as if they had tried it.
Such a look now earns no rest. Of 120 seeds, 45 took 6.5 s or more before and 18 do now; 4 took 9.5 s or more, and 1 does. So the worst is still only just within the promise, or just outside it.
