# A restore to before the finish forgot the standby

**Found** by a tester (a model): `restore-to-before-the-finish-forgets-the-standby`.

**How it showed.** The restore said nothing, the mirror ended, and a later delete was `erased` with its rows in the standby.

**Cause.** A state of level 6 has no place for a standby, and the restore passed over that.

**Fix.** One function decides each standby's fate while the restore is planned, and names each that is not kept. This restore refuses until `--remove-standby` names it.

**Cost.** That flag, since a dead cluster takes no `standby remove`.

**Test.** `TestARestoreDropsNoStandbyInSilence`.
