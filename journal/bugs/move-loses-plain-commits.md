# A planned move lost the last plain commits

**Found** by a tester (a model): `move-loses-the-last-plain-commits`.

**How it showed.** 5 of 187 confirmed commits of another program were missing after a move with no fault.

**Cause.** Only the archive shows a promotion's fence at once, and a plain commit did not wait for it.

**Fix.** While a standby is listed, every commit waits for the archive. To take the fenced writers' logs was weighed. But they may be down or out of the promotion's reach, and it could then never claim every commit.

**Cost.** Beside a standby, another program's commit takes one or two writes to the bucket, and none is confirmed while the bucket is down.

**Test.** `TestAPlainCommitThatIsSavedJustAfterAStandbyWaitsForTheArchive`. `TestStandbys` now demands every confirmed change of a lossless promotion.
