# A delete blurred the stripes of the files that it rewrote

**Found** by a tester (a model).

**How it showed.** `delete-blurs-the-stripes`: one turbine's query opened 1 of 64 files before a delete, and 11 after it.

**Cause.** A copy named no stripes, so the log gave it those of all of the job's inputs.

**Fix.** Each copy is reported with the stripes of its own input. This holds at level 3 too.

**Cost.** None.

**Test.** `TestADeleteLeavesEachFileInItsStripes`.
