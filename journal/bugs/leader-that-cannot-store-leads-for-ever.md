# A leader that could not store a rollup led for ever

**Found** by a tester (a model), on real processes.

**How it showed.** On the leader alone, uploads to a rollup's folder failed just as the store would keep them. No window landed, the job was parked, and the lead never moved.

**Cause.** The writes of a trial carry a condition that cannot hold, so the store never got as far as the fault, and the leader matched every pass.

**The first plan** was to move the lead by the outcome alone, giving each writer one turn. It was dropped before it was built. Such a job stays open, since its seals fail too, and a successor must seal it before it does anything else.
So a fault of one folder that all writers share, which today stops one table, would stop every table after the first turn.

**Fix.** A follower may store one thing in that folder: a seal of the job that has failed, as a candidate already does. If it stores one, and the leader then fails 14 times at another key, the lead moves.
That shows both that the follower can store there and that it can take over. A fault that all share still moves nothing.

**Cost.** Up to 16 more requests in a follower's trial, and only while a job's seals fail.

**What is left.** An upload that hangs may still succeed, so nobody seals it until its timeouts have run out, which takes nearly 3 minutes. A fault that spares empty objects lets the job close, and still moves nothing.

**Tests.** `TestALeaderWhoseUploadsAloneAreNotStoredGivesWay` lands the window in 2.8 s, past a second faulty writer. `TestUploadsThatAreStoredForNoWriterMoveNothing` is unchanged.

**What its tester found.** The tester of this fix (a model) found that each follower's trial seals one free key. With as many followers as keys none is left, and a store that still judges the condition answers the leader 412, which counts as a match. That, the hang and the fault that spares empty objects [have since been fixed](no-check-shows-the-leaders-fault.md).
