# After uploads had long failed, a delete waited five more minutes

**Found** by a developer (a model). A test in fake time then showed it.

**Cause.** A job whose upload may still land stays open until its keys are sealed. Each failed seal doubled its back-off, up to 5 minutes, and that went on even once a seal had succeeded.

**Fix.** Seals are tried again within 10 s. From level 4, a job that is closed at last ends its back-off: the bucket has just taken a write.

**Cost.** An empty PUT, up to four times, and a small entry in the log, every 10 s for each such job. A job that is denied, or fails though its seals succeed, still backs off, since nothing cheap shows that its fault has ended.

**Test.** `TestADeleteGoesOnSoonAfterUploadsHaveLongFailed`.
