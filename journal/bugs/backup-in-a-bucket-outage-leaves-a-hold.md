# A backup in an outage of the bucket left its hold

**Found** by a tester (a model): `backup-in-a-bucket-outage-leaves-a-hold`.

**How it showed.** It wrote no file, and kept deletes unerased for 7 days.

**Cause.** The hold was saved and not archived, and the command never learnt its id.

**Fix.** The node releases the hold of any backup that fails, also when its caller has been killed, and names it in the error. Through a reader the command does that. A stale backup names a hold that it could not confirm.

**Cost.** A failed backup takes up to 2 s longer.

**Test.** `TestAnOutageOfTheBucketLeavesNoHoldAndConfirmsNoRetry`.

A command that is killed after the last byte still leaves its hold, which is a known issue. A short hold that the command then extends would need a new order, and the released clients would never send it.
