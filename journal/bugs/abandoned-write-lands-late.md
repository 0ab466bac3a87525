# An abandoned write undid a correction, and brought erased points back

**Found** at e50b777 by a tester (a model), in a record of clients: `abandoned-write-lands-within-its-lease` and `woken-reader-passes-on-abandoned-writes`.

**How it showed.** A client gave up on a write, sent it elsewhere, and then corrected one point and erased another. The first attempt landed after all that and won:
within its lease of 2 s when a follower's links stalled, and with no bound when a paused reader woke and passed it on.

**Cause.** A write took its order from the index at which it landed. And its age counted from the writer's first sight of it.

**Fix.** A flush reserves a log index before it uploads, and commits only if its clients are still there after that.

- *Writes.* The rows carry that index in `_version`, the column that merged files always had. So readers, `points.sql` and the catalog's records need no change.
- *Deletes.* The change names the index as `AsOf`. A later delete that is still pending becomes pending on the file. One that has finished may have been reported so, and refuses
  the change. The writer then drops the rows that it takes, uploads again only if there were any, and commits as of a later index.
- *Age.* Each node notes the time every 50 ms. What it reads just after a gap counts as old as the gap, and waits 100 ms for the hang-up that may be behind it. A reader passes the age
  on in a trailer, since a body may take a minute to send. A write that is too old now fails alone, and not with its whole flush.

| Rejected | Why |
|---|---|
| A shorter lease | The same fault, less often. |
| The index of a confirmed read as the version | It needs no entry, but two writes can get the same one, and nothing then orders them alike in every merge. |
| The version in the catalog, reserved during the upload | It saves one wait. But every other reader of the files goes by `index`, and would silently differ. |
| Refusing a change after any delete of its table | A script that erases one turbine after another would starve ingest. |
| Reserving again after such a refusal | Behind a proxy that hides hang-ups, the erased points would return. |

**Cost.** One more log entry for each flush, and one more commit's time before each answer: a few milliseconds, or up to 200 ms in a bare majority. Eight bytes a row in memory while it is encoded.
After a pause of 150 ms, writes wait 100 ms for up to a second. A reader that is over 10 s out of touch passes no write on. The order needs level 4; the age holds at every level.

**What is left.** A writer that cannot see the hang-up, and whose *reservation* is held up, cannot tell the write from one whose client waits. It still lands within 15 s of its arrival. See [why](../no-fix.md#a-hang-up-that-a-proxy-hides).

The reservation also asks whether anything can be saved before the bucket is touched. That cured `no-majority-is-not-refused-at-once` and `points-wait-15-s-with-no-majority-and-no-bucket`.
A commit that is 300 ms late asks the same, and is answered as unknown once there is no majority, since landing late now does no harm.

**Tests.** `TestAWriteThatLandsLateUndoesNoCorrection`, `TestAWriteThatLandsLateBringsBackNoDeletedPoint`, `TestAWriteThatArrivedLongAgoFailsAlone`, `TestAPendingDeleteWinsOverAChangeThatItOvertook`,
`TestAFinishedDeleteRefusesAChangeThatItOvertook`, `TestAReaderVouchesForTheAgeOfWhatItPassesOn`, `TestARequestIsAsOldAsThePauseThatItMayHaveWaitedIn`.
