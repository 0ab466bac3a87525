# Below level 4, take-back applied a delete to a write of the next second

**Found** by the developers (models), as what was left of [guessing the order](take-back-guesses-the-order.md). It had been filed under [no fix](../no-fix.md).

**How it showed.** A range was deleted and written again at once, and the cluster was lost before its next checkpoint. `take-back` named the object, and added none of its rows. The random test excused this. Without the excuse, about one seed in a hundred failed.

**Cause.** Such an object lacks its index, so its id is compared with the delete's time, which may lag by a second. The argument that nothing can decide was right for the bucket as it was, but the writer knows the order.

**Fix.** After such a commit, and before it answers, the writer leaves an empty object that names the delete. No format changes: every release passes over an empty object, and sweeps it as it does a seal.

**What failed.** A mark with only the write's index could not be used beside a fork, which uses indexes twice. Five seeds showed that, so it has the delete's index and time.

**Weighed.** The index in the file's footer would change a frozen format. Answering each delete a second later would miss the writes that come meanwhile. A later id would outrank the next delete too.

**What is left.** A released writer leaves no mark. Nor does one that has yet to apply the delete when its write is saved, or whose bucket does not take the mark within 2 s.

**Cost.** Below level 4, one more request for a file that meets the time of a delete of the second before.

**Test.** `TestManyRestores`, which no longer has that excuse, and `TestBelowLevel4AWriteJustAfterTheLastDeleteIsTakenBack`.
