# A writer exited when its disk was full

**Found** by a reviewer (a model), in the manual.

**How it showed.** A write of the log that got `ENOSPC`, or a new segment that got no file descriptor, ended the process. So did a peer's snapshot that did not fit.

**Fix.** Such a call is repeated twice a second. To the rest of the writer that is a stalled disk, for which the lead, the majority and `status` already have rules.
To run the writer anew inside the process was weighed too. Its readers would then have seen the catalog go back to the last snapshot at each attempt.

A tester (a model) then found that `status` called such a writer down or cut off, where the exit had named the cause. It now names the disk (`TestStatusNamesTheDiskOfAWriterThatIsStillHeard`).

**Left open.** If every disk is full, clients' errors do not name that. A sync that fails still ends the writer. Linux forgets what it did not write, so a second sync would succeed and prove nothing.

**Cost.** A supervisor no longer sees an exit. The log names the cause once.

**Tests.** `TestAWriterOutlastsAFullDisk`, which was an expected failure, and `TestALogOnAPatientDiskOutlastsEveryShortage`. `TestAWriterOutlastsADiskThatIsFoundFullAtASync` is expected to fail.
