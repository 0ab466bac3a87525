# A restored copy listed a partial backup as held

**Found** by a tester (a model), by reading the code. The test below then showed it.

**How it showed.** The backup had no caveat, though one of its objects had not been copied.

**Cause.** Only live files were looked for.

**Fix.** The restore of a copy marks each hold that needs an absent dead object.

**Cost.** None.

**Test.** `TestARestoredCopyCallsNoBackupWholeWhoseObjectsItLacks`.
