# A restore that began during another halted its cluster

**Found** by a tester (a model).

**How it showed.** It began between the first one's head and claim. It replaced the head, and then failed at the claim, so the restored cluster did no maintenance.

**Cause.** The watch compared the head and the witnesses, and not the claim.

**Fix.** It refuses once the claim names a later epoch. If the first restore is still uploading when the second has watched for 45 s, one of them still fails at the claim, and says to run it again.

**Test.** `TestARestoreThatBeganDuringAnotherLeavesItsClusterAlone`.

**Beside it.** A restore that was run again before any writer had started forgot the first one's `--expect-writers`, which only the claim held. It now reads it there (`TestARestoreThatIsRunAgainKeepsTheNumberOfWriters`).
