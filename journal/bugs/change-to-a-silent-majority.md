# A change was sent to writers that had long been silent

**Found** by a tester's record (a model): 28 of 214 changes got "unknown" where a refusal is promised.

**Cause.** A leader appended for as long as a majority counted as present, which is 500 ms after its last word. A follower passed changes on until it gave up its leader, which the longer wait would have made worse.

**Fix.** Both hold a change back unless the other side has spoken within 60 ms and a round trip. It leaves with their next word, or is refused. That costs no time, since nobody silent could have saved it.

**What stays.** A change that leaves in those 60 ms [cannot be refused](../no-fix.md#a-change-that-was-sent-just-as-the-majority-went-gets-unknown). A disk or a bucket that hangs still takes 2 to 3 s to count as lost.

**Test.** `TestAChangeIsRefusedOnceTheMajorityHasMissedAPulse`. `TestAChangeJustAfterTheMajorityIsLostIsRefused` is still expected to fail.
