# A writer exited when its disk was full

**Found** by a reviewer (a model), in the manual.

**How it showed.** A write of the log that got `ENOSPC`, or a new segment that got no file descriptor, ended the process. So did a peer's snapshot that did not fit.

**Fix.** Such a call is repeated twice a second. To the rest of the writer that is a stalled disk, for which the lead, the majority and `status` already have rules.
To run the writer anew inside the process was weighed too. Its readers would then have seen the catalog go back to the last snapshot at each attempt.

A tester (a model) then found that `status` called such a writer down or cut off, where the exit had named the cause. It now names the disk (`TestStatusNamesTheDiskOfAWriterThatIsStillHeard`).

**Clients' errors** blamed the majority, the load or the bucket when every disk was full, since consensus sees only that too few writers take part. Every node now adds the names of such writers to a failure that the log did not decide,
and to the refusal of a write by a node that has fallen behind. It goes by the same reports as `status`, so the first seconds name none (`TestClientsAreToldThatEveryWritersDiskIsFull`).

**A sync that finds the disk full** ended the writer until later. Linux forgets what it did not write, so a second sync would succeed and prove nothing. The log's files now keep a copy of each write since the last sync,
and make them all again, in order, before they sync again. That is what opening the log already did after such an exit. It costs one more copy of each batch in memory. Any other failure of a sync still ends the writer.

**Cost.** A supervisor no longer sees an exit. The log names the cause once.

**Tests.** `TestAWriterOutlastsAFullDisk`, which was an expected failure, and `TestALogOnAPatientDiskOutlastsEveryShortage`. The second now fails syncs too, and loses records at its power cut if only the sync is repeated. `TestAWriterOutlastsADiskThatIsFoundFullAtASync` was an expected failure.
