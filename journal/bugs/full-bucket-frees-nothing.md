# A full bucket could free nothing

**Found** by a tester (a model): `full-bucket-frees-nothing`.

**How it showed.** The bucket reached its quota, the operator shortened a retention, and nothing was deleted until a person did so by hand.

**Cause.** [Three uploads precede a deletion](../store-limits.md), and none can be left out.

**Fix.** The writers keep a ballast of zeros. When the store keeps saying that it is full, the leader sets a value in the log that stops ingest and merges on every node, and then deletes the ballast. It clears the value once twice the ballast fits, so the uploads resume with a new ballast and with room.

Two other designs were weighed. With a ballast for each writer and no value, one writer would take the room that another had freed. With a mark in the bucket, each writer would have had to poll it.

**What it gains.** `full-bucket-frees-nothing-under-a-stated-quota` with `UNSTATED=1` has a store that counts bytes. Before, 65 of 65 expired objects stayed. It now deletes all 61 expired objects and saves writes again, within 24 s of its start.

**What it does not.** `full-bucket-frees-nothing` still fails. Its store takes no PUT until ten keys under `data/` are gone, whatever their size. Only a ballast of ten keys in that folder would pass, which would be shaped to the case.
Nor does the ballast help with versioning, in a bare majority, or if the checkpoints of one grace outgrow it. That was not measured with a large catalog.

**Cost.** Up to 128 MiB in each bucket. Once it is spent, writes wait for twice that much room, where they used to take each byte that came free.

**Tests.** `TestRetentionMakesRoomInABucketThatHasFilled`, `TestTheBallastMakesRoomAndUploadsWaitUntilThereIsMore` and `TestUploadsAreNotHeldForABallastThatCannotHelp`.
