# A replaced reader counted as lost for a day, if the leader restarted

**Found** by a developer (a model), as the limit of an earlier fix.

**Cause.** Each writer pairs a silent reader with one that has joined since, but only in memory. The roster learned of it when the silent one was dropped, 30 s later.

**Fix.** A silent reader or compactor that has been paired is dropped after 3 s, as one is that returns under its own name. Times of joining in the roster would have needed a new format.

**Cost.** One that was only paused for over 3 s, while another joined, has to join again. It does so by itself. A compactor loses its claims in that way.

**Test.** `TestAReaderThatIsReplacedAtOnceIsNotLostThoughTheLeaderRestarts`.
