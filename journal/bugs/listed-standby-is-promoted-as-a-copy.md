# A listed standby was promoted as a copy

**Found** by a tester (a model): `standby-that-was-added-again-is-promoted-as-a-copy`.

**How it showed.** A standby was removed and added again, or removed while its mirror was down. `promote` left the old cluster running, asked for no consent, and had 100 of 200 points.

**Cause.** A removal blanked the name in the claim, and no name meant a copy.

**Fix.** The name stays, beside a mark of the removal. For a place that is marked or has no name, the promotion asks the cluster's latest state. A listed one is moved to, and a removed one needs `--lose-the-rest` and fences nothing. The new test also found that a promotion waited for ever if a stopped cluster's removal came at the end of a full read. A quiet archive now counts as read to its end.

**Cost.** The promotion of a copy loads the original's state first, or waits up to 3 s for its bucket.

**Test.** `TestAListedPlaceIsNeverPromotedAsACopy` and `TestARemovedStandbyNeedsConsentAtEveryTryAndFencesNothing`.
