# A rollup landed what it had read from wrong or lost rows

**Found** by a reviewer (a model), by reading.

**How it showed.** In tests of the log, an upper tier shrank after a lost file, or passed for rid of deleted rows. A job that had read a lost file landed in a
window that the next late point shrank.

**Cause.** The inputs were checked only when a job was opened, and a fold reads half a second later. A loss froze only windows that had rows already.

**Fix.** The leader checks again when it reads, at every level, and from level 4 the log does when the job lands. A loss voids the open jobs over it. Found
beside these: a window is split by stripes only if the executor keeps its tags, by which a revision hides the old rows.

**Cost.** Such a job is done again.

**Test.** `TestARollupThatReadWrongRowsDoesNotLand` and `TestARollupThatReadALostFileDoesNotLand`.
