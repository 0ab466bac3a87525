# A drop froze the present and the future

**Found** by two testers (models).

**How it showed.** `drop-freezes-the-future`: a point got 204 and was never rolled up. `drop-of-a-busy-table-freezes-the-present-window`: every live point got
422 for the rest of the day.

**Cause.** A drop froze all time. A window thawed only if no file of the chain seemed to reach into it, and a merged raw file does, as did the 1,025th file that
the drop had hidden.

**Fix.** A rollup freezes only from its first row to its last, and only its own rows keep a window closed. The one exception is a window that a restore has
sealed, which is now recorded as such. The raise thaws the rest, and has their points counted.

**What failed.** The catalog's extent would have been cheaper, but it may end well after the last file, and so in the present.

**Cost.** Level 4. Finding the last row takes a search by halving. An empty window under one of the rollup's own merged files still stays closed until a reopen.

**Test.** `TestADropFreezesNoWindowWithoutARow`, and `testdata/level3/drop-freezes-the-future.txt`.
