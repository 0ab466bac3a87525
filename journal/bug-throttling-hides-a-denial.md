# A throttling of all writers hid that the leader was denied

**Found** by a developer (a model), who gave the simulator each fault of a leader under each hardship of the bucket.

**How it showed.** The bucket throttled three requests in ten, and denied the leader's uploads. A rollup was due for 7 to 12 s, though P4 has the leader hand over within 5.

**Cause.** Half of a follower's runs needed second attempts, and counted as failures. Against such a pass the leader had to fail some fifty runs before luck was ruled out.

**Fix.** A follower that is denied passes no trial. So a pass has no denials, and the leader's are also put to the same test by themselves, where fourteen are enough. The median of 100 seeds is now 4.3 s, and the worst 8.4.
The simulator's denials are now the error that a real store's are, so its seeds reach the code that closes a denied job with no seal.

| Tried | Why it was dropped |
|---|---|
| End an upload at its first 403 | On a slow bucket its copy is still under way, so the job is in doubt and stays open, which can stop all maintenance. |
| End it at a 403 once no copy is under way | A failure that comes sooner counts for less, so the handover on a slow bucket took 1.5 s longer. |
| Hand over after one round of denials | A store that denies every writer by chance would move the lead. |

**Still open.** A tester (a model) then tried real processes, with calls that also take time. At three in ten throttled and up to 0.1 s a call, the handover took 13 to 15 s, and at up to 0.5 s it took 35 s or more.
The simulator's first test had left the latency out, and with it shows 19 s: `TestADeniedLeaderGivesWayOnABucketThatIsThrottledAndSlow`. e50b777 takes 10 s in the first setting.
The tester traced it: `Match` needs 14 denials and gets two a round, a run counts only its last error, and each pass starts from zero. No fix has been tried.

**Cost.** None was measured.

**Tests.** `TestAThrottlingOfAllDoesNotHideThatTheLeaderIsDenied`. `TestDenialsThatStrikeEveryWriterByChanceMoveNothing` guards the lead.
