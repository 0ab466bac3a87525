# Uploads beside idle clients used up a writer's open files, and it exited

**Found** by a tester (a model), after [the fix for clients](clients-use-up-the-open-files.md): `uploads-use-up-a-writers-open-files`.

**How it showed.** Under a limit of 1,024 files, with 740 idle clients and a bucket that took 0.5 s an upload, three clients wrote to 800 tables. The writer could not dial the ledger, and exited when it could not open a segment of its log.

**Cause.** A flush uploads up to 256 objects at once, and flushes overlap. Nothing kept their connections within the quarter that clients leave.

**Fix.** Uploads under way get an eighth of the limit, and the others wait. Keys under `_keelson/` never wait, so the ledger and the head are not held up. A bound in the transport would have queued those too, or needed a second pool.

**Cost.** Under a low limit, wide writes to a slow bucket take longer, and a job's upload can wait behind them. In the case above, 6 writes were answered in 18 s, against 12 under a limit of 8,192. The systemd unit's 65,536 allows 8,192 uploads at once.

**Not covered.** Reads of the bucket were not counted, and [used up the rest](reads-use-up-the-open-files.md).

**Test.** `TestUploadsHaveAnEighthOfTheOpenFilesAndHoldUpNoRecord`.
