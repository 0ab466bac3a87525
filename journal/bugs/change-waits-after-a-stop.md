# After a leader of three stops, a change can take over 30 ms

**Found** by running its test on more seeds. It had passed on one by luck. It is a known issue.

**How it shows.** Of 60 seeds, 16 exceed 30 ms, all with a change that was sent 8 ms or more after the stop.

**Cause.** The two that are left are a bare majority. Each write of the ledger needs the ETag of the last, so a change waits for the one under way, and then for its own. The test's bucket takes up to 15 ms for each, and the
sync and the hops take 3 more.

**Possible, and not built.** A ledger whose writes could overlap would spare the first wait. That is a new format for the object that a bare majority's safety rests on, to gain 8 ms.

**Tests.** `TestAStopDelaysNoChangeByMoreThanAHandover` is expected to fail. `TestTheHandoverOfALeaderThatStopsIsPromptInEverySeed` holds the bound of two calls.
