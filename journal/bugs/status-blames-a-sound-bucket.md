# `status` blamed a sound bucket, and a job that had landed

**Found** by long runs, and shown by a tester (a model): `pause-is-reported-as-a-failing-bucket`, `one-failing-folder-is-reported-as-failing-writes` and `rollup-that-has-landed-is-listed-as-failing`.

**How it showed.** After a pause of 4 s a writer reported `bucket_fails` for 30 s. With one rollup's folder denied, `status` said that points fail, and a writer left the load balancer. A rollup whose spare key could not be sealed for 10 s stayed `parked` for 20 minutes, which also failed one run in six of `keelson chaos`.

**Cause.** One failed call that spanned 3 s counted as a lasting outage. A job's uploads and those of points were one class of call. The failure of a job that only seals keys was never cleared, since no later job collides with it.

**Fix.** An outage counts from the end of its first failure. A first attempt demanded a second failure of a later call, and the case still failed, since a call that is repeated just after a pause is past its deadline too. The uploads of maintenance and of its trials are a class of their own, which any other upload that works clears. The failure of a closed job that had only keys to seal is not listed, nor that of a merge whose files have gone.

**Cost.** A bucket that hangs is logged as failing one timeout later. The writer's strain, which moves the lead, is as quick as before.

**Tests.** `TestCallsThatSpanAPauseAreNoOutage`, `TestOneFolderThatFailsIsNoOutageOfAllUploads`, which was an expected failure, and `TestAFailureIsListedOnlyWhileItHasLeftWork`.
