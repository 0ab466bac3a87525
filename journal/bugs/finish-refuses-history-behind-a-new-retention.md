# The finish refuses history behind a new retention

**Found** by the tester (a model) of [the fix for the top tier's sums](top-tier-lands-sums-that-never-landed.md), with the case `finish-refuses-history-behind-a-new-retention`. It came from that fix, and is **open**.

**How it showed.** The raw points had expired, and a retention that could still be undone hid the middle tier. After the finish, InfluxQL refused that time for 0.2 s, and for as long as the upper rollup was paused.

**Cause.** The raise makes the upper windows due, since any of them may be wrong. A query may read neither a due window nor the hidden rows below it.

**Why it stays.** Two fixes were weighed, and neither was built. To pass over those windows would keep wrong sums for good, once the retention is final. To answer from them meanwhile would give those sums, and the state cannot tell such a window from one that a delete has made due. The old bug was a wrong answer, so its fix stays.

**Test.** `TestTheRaiseToEightOutdatesNoWindowBehindANewRetention` is expected to fail.
