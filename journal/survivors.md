# The survivors' logs

**The problem.** A plain commit is on 4 of 5 disks before it is confirmed, and in the archive only 0.4 s later. A model killed five writers under load and wiped three. Two restores dropped 3 of 362 and 2 of 143 confirmed commits,
and the two survivors had all five. The known issues called that impossible to fix, but the proof covers only the loss of every disk.
`backup --stale` did not help. It saves what a survivor has applied, and the last commits are those of which no survivor has heard that they are committed. Each restore also spent 45 s of its 47 watching the bucket.

**What was built.** The restore calls a roll of the old writers, and follows the newest log that continues the archive, to its very end.

| Question | Chosen | What lost, and why |
|---|---|---|
| How does a running survivor hand its log over? | It puts the unarchived part into the bucket after a second with no leader, and its witness says so. | A call from the restore needs a route and an administrator's credential, where a restore has only the bucket's. It also gets nothing from a survivor that is stopped first, as the manual had told operators to do. |
| Must one that answers end its epoch? | No. The watch is skipped only if the lost writers leave the rest no majority, or if none runs. | To end it durably would let a restore that is then refused kill a minority of a healthy cluster. To drop only its lease is not enough: two peers could lend it trust again, and be heard by the restore a moment later. |
| Where do the entries go? | Into the fence. | A segment before the fence would put uncommitted entries into the archive of a cluster that may still win the race, and it would then halt. To leave them out of the archive would make `restore --undo` refuse whenever a survivor is one commit ahead. |
| How is a stopped survivor found with no flag? | Its witness names its directory, which the restore tries on its own machine. | A directory that is absent is not taken for lost. It may have been moved, or be on another machine. |
| Is the directory marked as ended? | No. A writer that starts is in doubt, and with no lender it needs a segment, which the fence has taken. | A mark would not reach the original of a copy, and a dry run must change nothing. |

The first plan had `--dir`, `--lost` and an answer replace the watch and `backup --stale` altogether. Both stay. A restore with no flag must still work when writers are silent, and only a backup saves what a reader knows after every disk is lost.

**What it costs.** A writer with no leader makes one read and one write of the bucket, and one delete afterwards. With a leader it makes none. An uncommitted order can take effect in a restore, as it could after an election.

**What is left.** A survivor that still runs, and whose log no longer reaches the archive's end, leaves nothing. It is then named as unaccounted for, and its directory has all of it once it has stopped.
A survivor on a disk from the last second before its witness passes for a whole one, which takes the loss of most disks and an old one besides.

**How it is checked.** Two thirds of the simulator's restore seeds reach the survivors' disks. They demand every saved entry that a heard writer held, and no later confirmation after a restore with no watch.
Three planted bugs test those checks: the shortest log is taken, a survivor leaves only what it knows to be committed, and survivors that make a quorum get no watch.
