# A write that fitted a narrow uplink was sent three times, and never saved

**Found** at 5cceab7 by a tester (a model). The fix for [one lost request](one-request-to-the-store-hangs.md) caused it, and no release has it.

**How it showed.** 3.7 MB of files on 4 Mbit/s got 503 after 15 s, at every try. e50b777 saves them in 8 s.

**Cause.** Each upload decided alone that it was slow. On a full link all are, so each got two copies, which shared that link.

**Fix.** The copies of a node's uploads take turns: one goes at once if none is under way, and otherwise 2, 4 or 8 s after the last. A copy that succeeds lets two more go,
so many lost requests are still made good soon. Counting the bytes sent was rejected: a socket's buffer takes a small file whole, long before the link does.

**Cost.** While one copy hangs, the next waits, even if it is another upload's. A flush of very few files was still slowed on a full link, until [a later fix](copies-crowd-a-narrow-link.md).

**Tests.** `TestUploadsThatFillTheirLinkAreHardlySlowedByCopies` shows the fault, and `TestManyLostUploadsAreAllSentAgainSoon` guards what the turns could cost.
