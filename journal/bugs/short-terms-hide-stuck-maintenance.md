# Short terms hid `maintenance_stuck`

**Found** by a tester (a model), who read it in the code. It was then shown in tests of the packages, and not on real processes.

**How it showed.** With the head lost and a new term every 20 s, no leader named its holdup. With a new term every 25 s, a checkpoint that was an hour old raised nothing.

**Cause.** A holdup had to last 30 s within one term. An old checkpoint counted only once the present term was 5 minutes old.

**Fix.** A writer adds up the holdups of its terms, and starts anew when any leader lands a checkpoint. The 5 minutes are added up over all terms since the checkpoint, and more than 32 such terms count too, since the roster records only 64.

**What is left.** Each writer counts by itself and in memory, so a holdup is named later when the writers take turns, and not at all if each restarts within 30 s. The checkpoint's age names those after 15 minutes.

**Tests.** `TestAGateThatFailsThroughShortTermsIsNamedUntilItWorks` and `TestAnOverdueCheckpointIsAProblemUnderShortTerms`. `TestBriefHoldupsDoNotAddUpAcrossACheckpoint` guards against a false alarm.
