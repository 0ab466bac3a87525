# After uploads had long failed, a delete waited five more minutes

**Found** by a developer (a model). A test in fake time then showed it.

**Cause.** A job whose upload may still land stays open until its keys are sealed. Each failed seal doubled its back-off, up to 5 minutes, and that went on even once a seal had succeeded.

**Fix.** Seals are tried again within 10 s. From level 4, a job that is closed at last ends its back-off: the bucket has just taken a write.

**Cost.** An empty PUT, up to four times, and a small entry in the log, every 10 s for each such job.

**A second fix.** A job that was denied, or failed though its seals succeeded, still waited 5 minutes. A probe of the bucket would cover only one cause. But the back-off is there to bound the waste, and a denied attempt wastes next to nothing. So it now stops growing at 30 s, unless the last attempt took over a tenth of that, or over 30 jobs are failing. No entry's effect depends on it, so it holds at every level. Such a job is tried ten times as often as before, and may leave as many more seals.

**What stays.** A job whose failures are costly can still wait for 5 minutes. That breaks no promise: it goes on by itself, the manual gives the bound, `status` names it as parked, and `keelson job retry` ends the wait.

**Test.** `TestADeleteGoesOnSoonAfterUploadsHaveLongFailed`, `TestADeleteGoesOnSoonAfterUploadsHaveLongBeenDenied` and `TestADeleteGoesOnWithinTheLongestBackOffAfterCostlyFailures`.
