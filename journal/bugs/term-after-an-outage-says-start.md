# The term after an outage gave the reason "start"

**Found** at e50b777 by a tester (a model), in Chromium.

**How it showed.** Three of five writers were killed and restarted, and one of them won.

**Cause.** A writer knows only the reasons that it has seen itself.

**Fix.** A writer with no leader and no live majority notes `no majority`. One that has just started takes that from the pulse of a peer that has been waiting.

**Cost.** None.

**Tests.** `TestATermThatEndsAnOutageSaysThatThereWasNoMajority`, `TestThePageShowsWhatIsLeftToSpareAndWhyATermBegan`.
