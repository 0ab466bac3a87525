# An expiry of many tables filled the leader

**Found** by a tester (a model), as `expiry-of-many-tables-fills-the-leader`.

**How it showed.** A third of 10 million files in 1,000 tables expired. The leader refused commits for want of memory, though its catalog was shrinking, and lost the lead.

**Cause.** A thousand jobs were open at once, and held 650 MB of files. A job was charged only for its calls to the executor, and one that drops files makes none.

**Fix.** The files that a job drops count against the memory of its kind of job, so the others wait.

**Cost.** Fewer large expiries are open at once on a small writer.

**Left.** The same tester saw the trimming of the archive hold about 300 MB, since it reads 64 segments ahead whatever their size.

**Test.** `TestOpenJobsDropNoMoreFilesThanTheirMemoryHolds`.
