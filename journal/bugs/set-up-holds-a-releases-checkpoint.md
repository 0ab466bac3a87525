# A test's set-up could keep a release from writing its checkpoint

Found by CI on a machine with four times as much work as cores.

**How it showed.** `TestUnfinishedMaintenanceOpensFromAReleasesCheckpoint` waited in vain for 13e2537's checkpoint, before this build had started.

**Cause.** The set-up holds the uploads of two jobs. The release's lead moved for want of CPU, and the hold then caught the new leader's seals too. A leader writes no checkpoint before it has sealed.

**Fix.** Seals pass from that wait on, as they already did from the restore on. The jobs' uploads stay held, and every check is as before.
