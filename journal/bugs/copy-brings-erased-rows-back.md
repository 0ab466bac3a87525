# A copy from a backup brought erased rows back

**Found** by the model that built the command, which left it as a stated limit.

**How it showed.** An operator who recovered one mistake also got back the rows of every other delete since the backup.

**Cause.** The copy knew only the deletes that were pending in the backup.

**Fix.** The node adds the later deletes to each file, as a restore repeats them. `--undo` names a mistake. A drop is not repeated, since it would leave nothing of what was asked for. A rollup takes the deletes of the tables that it was made from in the backup, since it may have been cleared since. If the cluster may have forgotten a delete, the copy is refused. The answer says that the node has looked, so the command fails after one batch through a node of the last release.

**What the first fix got wrong.** A tester (a model) found three faults in it. A restore gives its repeats new indexes, so deletes from before the backup passed for later ones. They are now told by id. A delete that stands after a restore was missed. And a delete of one shard took every shard from a rollup's copy, which is now refused unless that delete took nothing. `copy_deletes_test.go` shows each.

**Cost.** A script that recovers from a delete needs `--undo` or `--undo-all`. A delete that is saved while a copy runs reaches only its later batches.

**Test.** `TestACopyFromABackupLeavesOutRowsThatWereErasedSince`.
