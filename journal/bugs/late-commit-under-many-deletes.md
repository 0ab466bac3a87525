# One late commit under many deletes stalled every node

**Found** by a tester (a model): `one-late-commit-under-many-deletes-stalls-every-node`. A fix caused it, the one that added `asOf` at level 4.

**How it showed.** A commit of 20,000 files, as of an index before 1,000 pending deletes, took every node to 2 GiB. Nothing else was saved for 13 s.

**Cause.** Applying it compares each file with each delete, and keeps each file's own list of deletes for the watches. Both factors were bounded, and their product was not.

**Fix.** A change is refused as `conflict` once that product passes 100,000. The engine already answers a conflict by leaving out the deleted rows and committing as of a later index.
Sharing the lists would have saved the memory, but not the time or the size of a watch's event.

**Cost.** A program that commits 20,000 files behind more than five deletes, of any table, must split the change or catch up.

**Test.** `TestManyFilesBehindManyDeletesAreRefused`.
