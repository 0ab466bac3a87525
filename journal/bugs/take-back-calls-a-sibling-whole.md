# A rollup was called whole without the rows that a delete on another kept out

**Found** by a random operator on processes, which a tester (a model) wrote.

**How it showed.** After a restore and `take-back`, a rollup lacked a point and was called whole there. The object was named.

**Cause.** Taking back leaves out the raw rows under a delete on a rollup. It said that other rollups lack them, and did not tell the log. Their own objects usually raise that doubt, but this rollup had none there.

**Fix.** Those rows count as left, so no window over them is whole.

**Cost.** The rollup that the delete named is not whole there either, until the operator vouches for it.

**Test.** `TestARollupIsNotWholeWithoutTheRowsThatADeleteOnAnotherKeepsOut`.
