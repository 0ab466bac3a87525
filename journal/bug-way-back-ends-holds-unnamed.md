# The way back from an upgrade ended every backup's hold in silence

**Found** at e50b777 by a tester (a model): `way-back-ends-later-holds-unnamed`.

**How it showed.** A backup that was whole for 7 days restored 10 of its 30 points, after the way back and `release-sweep`.

**Cause.** A state below level 3 can have no hold, and the report had no list of those that end.

**Fix.** The restore names each such backup before it asks. The restored one's hold waits in a note for the next finish.

**What is left.** The later backups are not held again: the released programs that run at those levels would sweep their objects whatever the state said.

**Cost.** None.

**Test.** `TestTheWayBackKeepsWhatLaterLevelsErased`.
