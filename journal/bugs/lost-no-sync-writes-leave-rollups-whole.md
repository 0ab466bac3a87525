# Rollups were called whole after a restore had lost `no_sync` writes

**Found** by a tester (a model), on the day that `no_sync` was built. No release has it, since those ignore the parameter.

**Cause.** A restore that reaches the archive's end takes it to have every confirmed point, and doubts nothing. With `no_sync` that no longer held. The restore saw the lost writes' objects, but could not tell them from those of writes that were never answered, which every crash under load leaves.

| Option | What was wrong with it |
|---|---|
| Doubt everything if any object is unaccounted for | Every restore under load would doubt all time, also for those who never use `no_sync`. |
| Note in the state that a table takes such writes | The note must be archived before the first answer, and says nothing of the times. A late point can be for any. |
| Read the objects' footers | A restore knows no file format, and the footer does not say whether its write waited. |
| **Put the table and the times into the object's key** | Chosen. The upload precedes the answer, the restore lists the bucket anyway, and it costs no request. The catalog holds about 70 more bytes for such a file until it is merged. |

A write whose keys are not all marked waits for the archive. So does another program's commit to a table with rollups, which could ask not to wait and had the same fault.
The report passes the ranges on, since a later restore that goes back to the old epoch no longer recognizes those objects. While a cluster has a standby all such writes wait, so a promotion loses none.

**Tests.** `TestALostUnsyncedWriteLeavesNoWindowWhole`, and the step `rash` of the model of points.
