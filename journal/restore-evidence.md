# Evidence for a restore

The usual restore was sound, and testers (models) found 25 bugs beside it, of which 11 lost points. Nearly all came from taking a sign for proof: a listing's first key, a clock, a cluster id, or the absence of an object.

| Question | It went by | Options | Chosen |
|---|---|---|---|
| Is a hold needed? | Three conditions, one for each path | Add the missing paths; hold unless the restore is lossless | The second, which has no paths to forget. |
| What does a hold of an ended history keep? | A clock | A new rule by index, behind a level; a bound from the keys themselves | The bound. Orphans have no index, so a bound is needed anyway, and it works at level 5. |
| Where does the archive end? | The first key, and the first absent number | Refuse unordered stores; the whole listing, with the witnesses | The second. |
| Are all later deletes known? | The segments that were there | Markers of gaps; the count of orders in each state | The count. It needs no write at the time of the loss, and notices every way of losing one. |
| Is this state ours? | The cluster id | A new id for a restored copy; the nonce of the restore | The nonce. Keys are named after the id, and every state already had the nonce. |
| Which index is that time? | The first later tick | The vouched time; every setting of the clocks | Every setting, with a refusal where they differ. The log cannot say which was right. |

The options that lost were ruled out by argument, and not built. No fix needed a new level.

## The seeded test

`TestSeededRestoresGiveThePointsOfTheModel` runs 150 histories of 25 steps at levels 5 and 6, in a few seconds. It mixes writes under right and fast clocks, merges, erasures, collections, backups, undos by restore,
going back and forward, damaged segments and partial copies. Its model is a list of points for each state that may be restored. It runs the state machine and the restore, with no nodes and no engine.

| Planted bug | Seeds that found it |
|---|---|
| A backup places no hold | 14 |
| A broken archive places no hold | 1 |
| A hold goes by the clock | 5 |
| A copy offers the index before its last merge | 111 |
| A damaged last segment passes for the end | 120 |

At first no seed found the first plant. It takes four steps in order, and the hold of any earlier restore hides it. So one step now makes the whole round trip, and another releases the sweep.
The test also found [a bug in one of the fixes](bugs/restore-without-the-last-segment-says-it-has-everything.md).

## What stays

- **Plain commits that the archive lacks** are lost with the disks. A commit that is confirmed while the bucket is down is only on the disks. So no default can both go on through an outage and survive their loss.
  The design demands neither of a plain commit in so many words, but the last release promises the first. To make waiting the default is one line, and was tried. Two of the four regression cases that were run on it
  then stopped, since three writers saved nothing without the bucket. It was taken out again. `--archive-commits` makes the other choice.
- **A restored cluster whose first writer loses its disk** does not form. That writer may only be cut off, so a second founder would make two logs with the same epoch, terms and indexes. A safe takeover needs a new epoch and the watch before it,
  which is what a second restore does. Writers that restore by themselves were not built.
  To let no writer found the epoch until a second has left a witness was tried, and taken out. The test of this bug then passed, but only because its writer had not founded yet. A founder can still lose its disk
  before the second has joined, and a dead writer's witness lets the next one found alone. It also hid a lone writer's full disk, so `TestAWriterWithNoRoomLeavesTheFoundingToAnother` failed.
- **A backup that is killed after its last byte** keeps its hold. Its file and its hold are on two machines, so a kill can always fall between them. A hold that lapses unless it is confirmed would
  leave a checked file with no objects, which is worse than objects that stay too long. [The gap could be shortened](no-fix.md#a-backup-that-is-killed-after-its-last-byte).
- **Writers that run on through a restore** [cannot know of it](no-fix.md#writers-that-run-on-through-a-restore).
