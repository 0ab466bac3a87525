# Untimed points were lost through a writer whose clock was a few seconds off

**Found** by a tester (a model): `untimed-points-on-a-clock-a-few-seconds-off`. The third release has it too.

**How it showed.** One writer of three was 5 s slow, and a sensor wrote to each in turn at `precision=s`. Of 21 confirmed readings 16 were left.

**Cause.** A writer compared its clock with the last tick in the log. A tick is as old as commits are slow, so only an error of over 15 s was believed, and it was corrected in steps of 10 s.

**Fix.** The writer compares its clock with its peers' pulses, which have always carried a reading and an echo. Those give two bounds on the time that a majority has reached, and the correction changes
only when it is 100 ms outside them. A voter that is not heard counts as reading what elapsed time or the bucket says, between the lowest and the highest that are heard.
This replaces the engine's thresholds, and its wait for [a clock that runs steadily](untimed-points-stamped-before-an-outage.md).

| Rejected | Why |
|---|---|
| A lower threshold on the ticks | Slow disks would make every right clock look fast. |
| Stamp by the tick itself | Points within one step would overwrite each other. |
| Follow the ticks' rule in a bare majority | It takes the slower of two clocks up to 2 s, so a right writer would step back when a third stops. |

**Cost.** `Node.Wall`, which no release has, also says whether the time is known. Untimed lines wait about 100 ms after a start, or after the clock is set.

**What is left.** A clock that is fast by under 200 ms and a round trip is left alone, and one that is corrected is late by the way from its peers. In a bare majority a fast clock may be a second more
ahead, since the bucket tells whole seconds. If most clocks are wrong, theirs is the cluster's time.

**Tests.** `TestAWriterWhoseClockIsOffStampsByTheOthers`, `TestAWriterThatHearsOnlyTheLeaderStampsRightly`, `TestNoDelayMovesAClockThatIsRight`. Half of `TestUntimedLinesOverwriteNoOther` tested
the thresholds, and is now `TestAClockThatIsJustAboutOffIsNotCorrectedBackAndForth`.
