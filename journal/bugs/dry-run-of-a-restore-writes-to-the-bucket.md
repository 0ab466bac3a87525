# The dry run of a restore wrote to the bucket

**Found** by a tester (a model), before any release had it: `dry-run-of-a-restore-writes-to-the-bucket`.

**How it showed.** On a copy in which an original had another ETag, it wrote a note, and failed with keys that may only read.

**Cause.** The inventory had come to note each copy that it recognizes.

**Fix.** A plan keeps those writes, and the restore makes them after its fence.

**Cost.** A restore reads again the originals that its dry run has read.

**Test.** `TestTheCopyOfAnOriginalIsNotedByTheRestoreAndNotByItsPlan`.
