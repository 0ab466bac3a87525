# A move to a store that answered late was never recorded

Found by a tester (a model) of [the earlier fix](move-to-a-copy-that-is-behind.md): `move-to-a-late-store-is-never-recorded`.

**How it showed.** A cluster was moved while the new store was down for 8 s, and worked there. At its next start it was given the old bucket, ran on it, and confirmed points into it.
Back on the new one, every writer exited because of "an older copy".

**Cause.** A directory recorded its place only when a doubt ended, and a start with no answer has no doubt. So the old place was no move, and was not compared.

**Fix.** Such a writer reads the witnesses once the place has passed the comparison, and records it when most writers are shown to use it.
Recording it at the comparison itself was weighed. One writer that was started on a copy by mistake could then refuse its own bucket for good.

**What it does not see.** Writers that stop again within a second or two of the store's first answer may not have recorded it yet.

**Cost.** A few listings of the witnesses, in such a run only.

**Tests.** `TestNoWriterGoesBackToTheOldStoreAfterAMoveThatAnsweredLate`. `TestAWriterThatWasAloneOnACopyThatAnsweredLateGoesBack` guards against the lock-out.
