# A restore suspected the archive after a plain fault

**Found** by a tester (a model), whose restore named 296 unaccounted objects after 296 writes had been refused with "nothing was written".

**How it showed.** It was repeated on three writers, which were stopped cleanly 20 s after the fault.

| Fault | What the restore named |
|---|---|
| None | Nothing |
| Three writes of two tables were refused, since one table's upload was stored and answered with 403 | Their 6 objects |
| Two writers crashed while a rollup ran, and three writes were refused for want of a majority | The output of the rollup's job, and nothing of those writes |

Each restore exited with 0, had every confirmed point and no refused one, and left the rollup as whole as it was. After the second fault a further restore named nothing.
But the text knew only two causes, a write that was cut off and a lost archive. An operator who had seen only refusals was left with the second. And it said of the job's output that its "rows are left out".

**Cause.** A write uploads before it commits, and the text did not say so. Only the outputs of open jobs were passed over, and not those of a job that had ended without landing.

**Fix.** An object whose id the state has spent is passed over, since no later commit can register it. The text names refusals.

**Left.** A refused write's objects are still named for an id horizon, and `everyPoint` is then false. The state has no record of them, and [they look like those of a lost segment](restore-claims-every-point-beside-later-objects.md).
Their age shows nothing, since another program may commit a file until the horizon. By reading, such an object also makes the restore of a copy doubt every window.

**Cost.** None.

**Test.** `TestTheOutputOfAJobThatNeverLandedCastsNoDoubtOnTheArchivesEnd`.
