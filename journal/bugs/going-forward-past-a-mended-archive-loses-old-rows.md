# A restore of a broken archive did not hold the way forward

**Found** by a tester (a model): `going-forward-past-a-mended-archive-loses-old-rows`.

**How it showed.** With the missing segment put back, going forward left 2 of 902 rows.

**Cause.** The hold was placed only if a later state could be rebuilt.

**Fix.** As for [a backup](going-forward-after-a-backup-loses-undone-rows.md). The restore's hold now always counts as one of an ended history, since with the source's own index it would have kept only the source's live files.

**Cost.** The same.

**Test.** `TestTheWayForwardIsHeldPastASegmentThatIsPutBackLater`.
