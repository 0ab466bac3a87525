# Writers started on an older copy in their bucket's own place

**Found** by a model that reviewed the promises.

**How it showed.** The bucket was put back to an earlier copy while the writers were stopped. They started, failed the queries of the later files, and saved new ones in the copy.

**Cause.** A writer [compared its witness with its directory's record](move-to-a-copy-that-is-behind.md) only if the bucket's name or endpoint had changed.

**Fix.** It compares at every start, before it overwrites the witness or takes an upload. The first write of the witness reads it anyway, so a restart takes no further request.
In the usual place only the count of writes decides. The index would refuse a sound bucket, since a process that finds its witness lost first writes one with no index.

**A twin.** Release 79c5c2f begins that count anew in each process, so a rollback could make a sound bucket look old. A witness now says whether it counts on, and one that does not needs a lower index too.

**Cost.** A writer also exits if only its witness was put back. The message says how to go on.

**Left open.** A copy from the last 11 s before a crash passes, and so does one with no witnesses. Only the objects could show those. To look for them at every start was weighed and not built:
one object that is really lost would then keep every writer down, and `drop-file` needs them up.

**Tests.** `TestNoWriterStartsOnAnOlderCopyInTheSamePlace` and `TestAWitnessWhoseCountAloneHasBegunAnewIsOfNoOlderCopy`.
