# A starved writer rested too long, and nothing was saved for over 10 s

**Found** by the simulator, in one lasting seed (920,000,376 at 3cb77bb).

**How it showed.** The leader of three was cut off from one follower, and its entries did not reach the other. It stepped down, won the next term itself, and failed again. Nothing was saved for 11 to 16 s.

**Cause.** The only other writer with a log that could win had failed as leader a few seconds before, so both rested before they stood. The one that failed first rests less, and should win.
But it was starved of CPU, and counted its rest on a clock that stops while the process is paused.

**Fix.** Pauses count as rest. The others could stand in that time, which is all that the rest is for. The gap is now 5.5 to 6.8 s.

**Cost.** A writer that has failed, and wakes from a long pause with no leader, asks for pre-votes at once.

**Test.** `TestAStarvedWriterRestsNoLongerThanAnother`.
