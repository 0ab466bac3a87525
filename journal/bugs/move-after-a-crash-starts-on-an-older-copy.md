# Writers served on a copy that lacked confirmed objects

**Found** by a tester (a model): `move-after-a-crash-starts-on-an-older-copy`.

**How it showed.** After a crash and a move, every query of the table failed.

**Cause.** A writer compared only its witness, which it records every 10 s. Nobody looked for the data.

**Fix.** Before a writer records a move, it looks for the object of every live file, and exits if one is absent. It goes by its replica and not by its directory, which may list files that the cluster has rightly deleted since.

**Cost.** A move, or a change of the endpoint, waits for a request for each file, or for a listing from 10,000 files on. An object that was lost before the move must be dropped first.

**Test.** `TestNoWriterServesOnACopyThatLacksAnObject`.

The first version passed the case and was wrong. The directory recorded the new place as soon as it had a leader, so a second start would have skipped the check. Its error showed that, by naming one bucket twice.
A refused run also records no witness now, or a better copy would seem older.

No commit checks that another program's file has an object, so such files count only if one of the first 64 does. A copy with the original's endpoint, name and prefix is no move at all, and stays a known issue: to check at every start would let one lost object stop every writer.

A second tester (a model) found two bugs in this fix. An adopted version behind a delete marker was taken for absent, which stopped every writer. And one object in a cold class kept the search from ever ending.
The search now asks for the version too, counts a denied object as there, and logs any other error. The test is `TestAMoveMissesNeitherAColdObjectNorAnAdoptedVersion`.
