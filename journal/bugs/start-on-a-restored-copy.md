# One start on a restored copy cost a writer its directory

Found by a tester (a model) of backup and restore: `wrong-bucket-is-a-restored-copy`.

**How it showed.** Two of three production writers were started with the `--bucket` of a second cluster, which had been made by restoring a copy.
They set their directories aside and joined it. Back on the right bucket they exited at every start, and production had no majority.

**Cause.** "Same cluster id, higher epoch" was taken for a restore of the node's own cluster, wherever it was read.

**Fix.** A node starts over only in the place that its directory records. Anywhere else it exits with the directory untouched, and says both places.
A new cluster id for each restored copy was the other choice. But a restore cannot tell a copy from the original, and older builds would refuse a new id.

**Cost.** Whoever restores on another bucket or endpoint must start the nodes there on empty directories.

**Test.** `TestAStartOnARestoredCopyCostsNoDirectory`. Its first version failed four runs in five: a writer that did not found the cluster records
its place a moment after it first has a leader, and the test stopped it sooner.
