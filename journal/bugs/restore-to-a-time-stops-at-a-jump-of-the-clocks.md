# A restore to a time stopped at a jump of the clocks

**Found** by a tester (a model): `restore-to-a-time-stops-at-a-jump-of-the-clocks`.

**How it showed.** It gave 4 of the 18 points that were confirmed by that time.

**Cause.** It stopped at the first tick that was later.

**Fix.** It compares each tick's step with the time that was counted, up to the end of the epoch. It looks the time up for each setting that the clocks have had, and refuses with both indexes if they differ. It also refuses a time in a hole, and now starts from a seed too.

**Cost.** It reads the archive from just before that time to its end.

**Test.** `TestATimeIsExactOrRefusedWhereTheClocksHaveJumped`, `TestATimeThatNoArchiveCoversIsRefused` and `TestATimeBeforeAnEpochsFirstCheckpointIsFoundFromItsSeed`.

To go by the vouched time was ruled out, since that lags by every outage which nobody has confirmed. Jumps of under 2.5 s are not told from the wavering of the majority's clock.
Between two ticks the log has only the times at which ids were made, so a commit that was saved up to a tick later can be kept. That is a known issue, and needs a time in each entry.
