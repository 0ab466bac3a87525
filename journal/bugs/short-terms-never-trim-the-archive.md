# Short terms never trimmed the archive

**Found** at 27504143 by a tester (a model). Release `13e2537` has it too.

**How it showed.** The leader was paused every 25 s for five minutes. Old checkpoints were deleted, but all 152 segments stayed.

**Cause.** A term's first checkpoint started no trim, and checkpoints are 30 s apart.

**Fix.** A first checkpoint starts a trim if the checkpoint before it was also the first of its term. The log's clock keeps such trims to one in each interval, since each lists the whole archive.
Only the occasion is new. A trim still stops at the oldest checkpoint in the bucket, and spares earlier epochs while the sweep is held, so restores and undos keep what they had.

**Cost.** While terms are short, a trim can share the bucket with a takeover. A takeover that follows a long term starts none, as before.

**Test.** `TestTheArchiveIsTrimmedThoughNoTermHoldsTwoCheckpoints`, under the simulator's check of each deleted segment.
