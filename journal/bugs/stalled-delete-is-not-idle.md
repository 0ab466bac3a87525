# A delete whose job hung was not reported for ten minutes

**Found** by a tester (a model), and e50b777 has it too.

**How it showed.** Reads of one table hung for every writer. Its delete did nothing, and `status` did not name it.

**Cause.** The time for which a job is open did not count as idle, even once it had stalled.

**Fix.** It counts if that job has a setback. The delete is now named after 30 s.

**Cost.** A job of over 30 s that has stalled once is reported until it lands.

**Test.** `TestADeleteWhoseJobHasStalledIsIdle`.
