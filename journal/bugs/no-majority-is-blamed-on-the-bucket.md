# A long lack of a majority was blamed on the bucket

**Found** by a tester (a model), in the fix for writers that hang through a restore: `no-majority-is-blamed-on-the-bucket`.

**How it showed.** With two of three writers down for over 40 s, a change was refused because the bucket had not shown that no restore had come. The bucket was up, and the cure was to start a writer.

**Cause.** A writer that applies nothing for that long doubts its epoch, and that refusal came first.

**Fix.** With no majority in reach, it says that.

**Test.** `TestALongLackOfAMajorityIsNotBlamedOnTheBucket`.
