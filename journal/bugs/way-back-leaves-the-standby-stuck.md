# After the way back from a finish, the old mirror never followed

**Found** by a tester (a model): `way-back-leaves-the-standby-stuck`.

**Cause.** The standby had a checkpoint of level 8. The last release's mirror cannot read that, and does not write it anew. The runbook did not say which program the mirror must run.

**What changed.** That release cannot be changed. The runbook, and the report of a restore that lowers the level beside a standby, now say to keep the mirror on the new program or to empty the standby. With the new mirror the case passes.
