# An audit passed a bucket that lacked a held backup's object

**Found** by a tester (a model).

**How it showed.** After a partial move the audit was clean, which is the sign to give the old bucket up. `backups copy` then failed.

**Cause.** The audit judged only live files.

**Fix.** It also names the absent objects that a held backup needs, and fails for them. It cannot do so for the backup of a history that a restore gave up, whose hold names no keys.

**Test.** `TestAnInventoryNamesTheAbsentObjectsOfHeldBackups`.
