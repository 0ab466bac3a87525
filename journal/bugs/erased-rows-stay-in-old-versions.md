# A delete said "erased" while an old version held its rows

**Found** by a model that listed the project's admitted faults, and shown by a tester (a model): `erased-rows-stay-in-old-versions`.

**How it showed.** In a bucket with versioning, which the manual advises, the cluster's DELETE left a marker. The delete said `erased`, and the old version had every row.

**Cause.** `erased` went by the tombstones and the sweep, which see only current objects.

**Fix.** Once a delete's objects are gone, the leader *settles* it in the log. If the store has given a version id, that records the store's time. The delete stays `removed` until a pass through the versions of the swept prefixes finds none that was deleted before that time.
Until a delete is settled, a node that has seen a version id does not call it erased either, so the word is withheld at level 7 too.

| Option | Why not |
|---|---|
| Delete the versions | The shipped bucket policy denies that on purpose, since they are the way back from a lost object. |
| List the versions when someone asks | That is 10,000 requests for 10 million files. |
| Keep the time in the leader's memory | Retention makes old versions all the time, so each election would begin the week's wait again. |
| Remember the delete's keys | The state would hold every key of a dropped table for a week more, and would still miss the sweep's. |

**Cost.** One more entry for each batch of erased deletes. In a bucket with versions, one listing of them for each batch, and one request a turn while it waits. Writers need `s3:ListBucketVersions`. With the shipped lifecycle rule, `erased` comes a week later.

**A twin.** The tester of this fix (a model) found that an adopted original from before versioning was turned on lies outside those prefixes. The pass now also asks for the key of each deleted original that had no version id, and a delete is settled only once its kept originals are gone (`TestAPassThroughTheVersionsAsksForOriginalsThatHadNone`). The case still failed after that, since SeaweedFS lists such a version as the latest beneath its marker (`TestAnObjectFromBeforeVersioningIsFoundBeneathItsMarker`).

**Another twin.** A standby's own old versions were not looked at. The mirror now reports a pass of its sweep only once the versions that were old at its end have expired. It keeps that time in memory, so a restart begins the wait again. A move also has each delete settled again in the new bucket (`TestNoDeleteIsErasedWhileAStandbyKeepsOldVersions`, `TestAPassIsReportedOnceTheVersionsThatWereOldAtItsEndHaveExpired`).

**Tests.** `TestADeleteWaitsForTheVersionsThatWereOldWhenItsObjectsWent`, `TestNoDeleteIsErasedWhileOldVersionsMayHoldItsRows`, and on SeaweedFS `TestAnOldVersionIsFoundBehindAPageOfCurrentOnes`.
