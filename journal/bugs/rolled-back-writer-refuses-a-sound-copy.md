# A writer that had been rolled back refused a sound copy

**Found** by a review (a model) of [an earlier fix](copy-from-the-last-second.md).

**How it showed.** It exited with "an older copy".

**Cause.** The fourth release counts the writes of a witness anew in each process.

**Fix.** A witness with a higher index is later, whatever its count.

**Cost.** None. With the same index the two cannot be told apart, which stays a known issue.

**Test.** `TestAWitnessWithAHigherIndexAndALowerCountIsOfNoOlderCopy`.
