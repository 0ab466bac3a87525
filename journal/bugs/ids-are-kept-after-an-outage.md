# Remembered ids grow after an outage

**Found** by its authors, in [the design of that memory](../id-memory.md). **Not fixed.**

**How it shows.** After every writer's machine has been down, ids are kept longer by the length of the outage, at about 57 bytes a change, until `keelson job confirm-clock`. `clock_behind` says so from 15 minutes on.

**Why it stays.** See [the proof](../no-fix.md#ids-after-a-gap-that-nobody-lived-through). Moving the horizon by elapsed time, forgetting only the ids after the gap, and a cap on their number were each tried on paper. Each refuses right clients once wrong clocks have been put right.

**Test.** `TestIDsAreForgottenInTheUsualTimeAfterAnOutage` is expected to fail.
