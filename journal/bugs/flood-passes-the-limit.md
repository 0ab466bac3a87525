# A flood of large writes took a writer past its limit

**Found** by `TestAWriterRefusesTheWritesAndQueriesThatDoNotFitItsMemory`, which once peaked at 513 of 512 MiB on a crowded machine. It usually peaked at 420 to 485. That run was not repeated, so the causes are from heap profiles and the collector's trace of runs that passed.

**Causes.**

- A write of long strings was charged four times its text. Its flush alone made nine copies, and a pool then kept three of them for each encoder. One profile had 85 MiB there.
- Refused writes left their buffers in another pool, up to 4 MiB each.
- With 200 MiB alive, the collector aimed at 383 of the runtime's 432. On a crowded machine a collection ended up to 100 MiB after it began, since writes that are refused halfway make garbage as fast as the network delivers. The budget counted that memory as free again.

**Fix.** A flush makes four copies of long strings and keeps none, and a write is charged six times for them. Only a body that arrived whole leaves its buffer. Garbage gets half of what the limit leaves.
Once it has three quarters, work that asks the budget for memory waits for a collection. Consensus does not ask, and so does not wait.

**Not built.** Keeping a write's deposit while its body arrives would spare most of that garbage, but lets a slow client hold memory that it does not use.

**Cost.** A small writer takes a third less of long strings at once, and a small node under load collects more often.

**Tests.** `TestAWriteIsChargedForTheCopiesOfItsStrings`, `TestAFlushOfLongTextsCopiesThemFourTimesAndKeepsNone`, `TestARefusedWriteLeavesNoBufferBehind`, `TestACollectionThatEndsLateHasRoom` and `TestWorkWaitsForACollectionThatIsLate`.
