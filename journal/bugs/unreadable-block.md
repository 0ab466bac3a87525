# A bad sector made a writer exit at every start

**Found** by a tester (a model), with `unreadable-block-in-a-writers-log`. A file in place of `log/` did the same, and so did any damage where `log/` is a volume, which the manual admitted.

**Cause.** Only bytes that were read and found wrong counted as damage. And a mount point cannot be renamed into `set-aside/`.

**Fix.** A read that fails with EIO, a file system's own verdict of damage, and a file where a directory belongs are damage too, in the log, the snapshot and the identity. The directory stays until the others save
without it, as ever. A failed write is not damage. A volume's files go to a `set-aside/` on that volume.

**A trap.** An EIO may pass, as on a network volume. A sole writer used to exit and be restarted, and would now have waited for good. So while the directory is still needed, it is read again every 10 s.

**Cost.** A follower whose read fails only once, at its start, joins again under a new id.

**Tests.** `TestADirectoryThatCannotBeReadIsReplaced`, `TestASoleWriterKeepsADirectoryThatItCannotReadAndReadsItAgain`.
