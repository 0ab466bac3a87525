# A restore passes over a survivor

**Who found it.** A tester of restores.

**How it showed.** Two writers lost their disks, and the third was paused with 20 confirmed plain commits that the archive lacked. The restore named it, exited 0 and lost all 20. It also lost them if it reached the store by another endpoint than a stopped survivor had.

**The cause.** A writer that nothing accounted for only lengthened the watch. A directory was read only if its witness named the very same endpoint, and only if all of its log was sound.

**The fix.** The restore refuses until `--lost` names a writer whose log is known to be there and was not read. A writer of which nothing is known counts only if the bucket shows that a plain commit may be missing.
A directory is read unless the bucket counts as a copy, and a damaged log is read as far as the damage.

To refuse for every silent writer would have been simpler. But after the loss of all machines most clusters have no plain commit to lose, and their restore should need no flag.

**The cost.** A script that restores after the loss of busy machines must name them with `--lost`.

**The tests.** `TestARestoreRefusesWhileAWriterMayHoldConfirmedCommits`, `TestARestoreReadsTheDirectoryOfAWriterThatUsedAnotherEndpoint` and `TestARestoreReadsADamagedLogAsFarAsTheDamage`.
