# Pauses that all writers shared sent the lead round

**Found** by a developer (a model), while tracing a report: under 2 million series, on machines whose hosts took up to a third of their cores away, the lead moved over ten times in three minutes.
That run could not be repeated, so this is its likely cause and no more.

**How it showed.** Five writers were each stopped for 0.2 to 0.4 s, every 2 to 6 s. In 90 s e50b777 had 52 elections, and the build before this fix 17. Each new leader starts its folds again.

**Cause.** Followers learn to wait out a leader's pauses, but only those within 50 ms of what they already allow, or of 100 ms. A longer one was a fault of that leader, however often every writer had the like.
They also wait for long where all are starved, which takes three tenths of the time.

**Fix.** A writer remembers its own pauses as a follower, and a deposed leader's silence of up to twice that length teaches too. The same run now has 3 elections.
Pauses that strike only leaders still lengthen no wait.

**Cost.** For some minutes after such pauses, a leader that freezes is replaced later, by up to 1.5 s. A change waits out the leader's pause, where a failover may have been quicker.

**Test.** `TestPausesThatAllWritersShareSoonCostNoTerm`. `TestFaultsThatHealAfterTheirFailoverLengthenNoWait` guards the cost.
