# A full bucket could free nothing

**Open.** A ballast was built and undone. [The patch](../ballast.patch) has it.

**Found** by a tester (a model): `full-bucket-frees-nothing`.

**How it showed.** The bucket reached its quota, the operator shortened a retention, and nothing was deleted until a person did so by hand.

**Cause.** [Three uploads precede a deletion](../store-limits.md), and none can be left out.

**The attempt.** The writers keep a ballast of zeros. When the store keeps saying that it is full, the leader sets a value in the log that stops ingest and merges on every node, and then deletes the ballast. It clears the value once twice the ballast fits, so the uploads resume with a new ballast and with room.

Two other designs were weighed. With a ballast for each writer and no value, one writer would take the room that another had freed. With a mark in the bucket, each writer would have had to poll it.

**What it gains.** `full-bucket-frees-nothing-under-a-stated-quota` with `UNSTATED=1` has a store that counts bytes. Before, 65 of 65 expired objects stayed. It now deletes all 61 expired objects and saves writes again, within 24 s of its start.

**What it does not.** `full-bucket-frees-nothing` still fails. Its store takes no PUT until ten keys under `data/` are gone, whatever their size. Only a ballast of ten keys in that folder would pass, which would be shaped to the case.
Nor does the ballast help with versioning, in a bare majority, or if the checkpoints of one grace outgrow it. That was not measured with a large catalog.

**Cost.** Up to 128 MiB in each bucket. Once it is spent, writes wait for twice that much room, where they used to take each byte that came free.

**Why it was undone.** A second tester (a model) found two bugs in it. A quota's 403 or 400 was taken for a fault that no room would cure, so the hold on uploads ended at once and ingest wore the reserve away.
And the ballast grew with the bytes ever uploaded, whatever the bucket held or `--bucket-quota` said: 10 of 16 MiB beside 0.2 MiB of data. With the first mended, twice that would never fit, and writes would stay refused in an empty bucket.
That harms buckets which work today. The next attempt should lay none under a stated quota, and size it by the bytes that are held.

**The patch's tests** are `TestRetentionMakesRoomInABucketThatHasFilled`, `TestTheBallastMakesRoomAndUploadsWaitUntilThereIsMore` and `TestUploadsAreNotHeldForABallastThatCannotHelp`.
