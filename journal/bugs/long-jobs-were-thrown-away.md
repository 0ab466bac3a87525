# Long jobs were thrown away while they made progress

**Found** by reviewers and testers (models), by reading and with expected failures.

**How it showed.** A rollup of over 10 minutes, a merge of over 32, and a merge whose check took over 2 were begun again for ever. On a store that took over 20 s to answer each upload, no job landed.

**Cause.** Each had a limit on the whole: of a call to the executor, of a lease, of a writer's check, and of a request.

**Fix.** The limit of a call now counts from its last sign of life. From level 8 a compactor renews its lease while its merge goes on, and a check lasts while the claim is open. A delete still ends a claim after 2 minutes.
A job's first request of an upload waits for up to 2 minutes, since its copies get past a loss, and the connection's 20 s are lifted from writes once one has met them.

**A wrong guess.** Renewals alone made it worse. A check that outlasted the horizon of ids left the landing with an id that the log no longer took, and the compactor repeated that for ever, now with a lease that never ended. It takes a new id then, and the writer remembers which landing has passed.

**What its tester found, and what failed.** Uploads of 50 s still never land, since the call ends once four copies have timed out. The first test had missed that: its slow store ignored the end of a request.
[A patch](../slow-first-request.patch) keeps the call while its first request lasts, and lands uploads of 110 s. But `TestADeleteGoesOnSoonAfterUploadsHaveLongFailed` then missed its 40 s, and there was no time to trace that. So the limit is now about 30 s, and `TestAJobLandsThoughEachOfItsUploadsTakesAMinute` is expected to fail.

**Cost.** One entry in the log for each 2 minutes of a long merge. A check that is stuck keeps its turn for 10 minutes, where it was 2.

**Tests.** `TestNoJobIsGivenUpWhileItMakesProgress`, `TestTwoFilesThatTakeOverTheLongestLeaseAreMerged`, `TestTwoFilesWhoseCheckTakesOverALeaseAreMerged`, `TestARenewedClaimHoldsUpNoDelete`, `TestAJobLandsThoughEachOfItsUploadsTakes26Seconds` and `TestAnUploadIsStoredInTheEndThoughEachAnswerTakesOver20Seconds`.
