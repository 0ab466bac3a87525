# After the way back, the finish gave up every hold past the newest 128

**Found** by a tester (a model): `way-back-drops-holds-past-128`. It came from [an earlier fix](old-backups-crowd-out-the-way-back.md), and was in no release.

**How it showed.** Of 168 held backups the finish held 128 again, and said nothing of the rest. One that was to be whole for 400 days lost its objects.

**Cause.** A note past the delete grace gets only half of the places, which is meant for backups that were never held. Those that a restore passed on looked the same.

**Fix.** A hold that stood has [a stay](way-back-ends-holds-unnamed.md), so it is whole. The finish places the whole ones first, and a restore takes them all. One that still finds no room keeps its stay.

**Cost.** None.

**Test.** `TestAWeekOfHourlyBackupsOutlastsTheWayBack`.
