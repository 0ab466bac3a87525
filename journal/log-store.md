# The log store

The first release kept the Raft log in Pebble, which we had chosen by reasoning: we believed that it tells damage from a torn
last write. It does not near the end of its log, where one flipped bit silently dropped up to 471 synced records. And it
answers a failed write with a call that must not return, so the library ended its host. This time we measured.

## The candidates

The program is in the commit "Compare stores for the log". It ran once, on three cores of a shared AMD EPYC virtual machine
with ext4, with the stores taking turns of 20 appends. Each held the same records. bbolt was given a checksum on each value.
The last column is Pebble as level 1 now uses it.

| | Pebble 2.1.7 | bbolt 1.5.0 | etcd's wal 3.7.4 | raft-wal 0.4.2 | Own segments | Level 1 |
|---|---|---|---|---|---|---|
| Append 200 B, median and p99, ms | 0.30, 0.89 | 0.49, 1.34 | 0.20, 0.69 | 0.20, 0.75 | 0.21, 0.74 | 0.33, 0.95 |
| Append 1 MiB, median and p99, ms | 2.3, 11.7 | 5.7, 20.7 | 2.0, 5.6 | 1.9, 6.5 | 1.7, 15.6 | 2.3, 12.3 |
| Open 300,000 entries of 200 B, ten to a record, ms | 259 | 232 | 511 | 385 | 173 | 216 |
| Their size, MiB | 62 | 128 | 96 | 64 | 73 | 62 |
| Trim half, ms | 0.04, then compacts | 21 | 0.06, removes no file | 15 | 11 | 30 |
| Flipped bits that silently gave wrong contents | 3,560 of 3,560 | 98 of 6,392, and 29 panics | 28 of 3,792 | 2,832 of 3,568 | 0 of 3,440 | 0 of 3,688 |
| Torn last writes that opened cleanly | 128 of 128 | 512 of 512 | 128 of 128 | 128 of 128 | 64 of 64 | 128 of 128 |
| Modules added to the library | 21 | 1 | 14 | 17 | 0 | 21 |

The flips are of every bit of every byte that five synced appends changed. The tears are every subset of the sectors of a sixth.

**We chose our own segments.** Every library silently returned wrong contents, and speed did not separate the three that append
to a file. The price is about 550 lines of our own, at least 512 bytes for each batch, and a worse p99 for large records:
every 16 MiB an append also starts a segment, which takes three more syncs.

## How damage is told from a torn write

A checksum over a whole record cannot tell them apart, because both fail it. Two things can.

**Each 512-byte sector has its own checksum, and a guard byte at each end.** Batches are written over zeros, so after a power
cut each sector is whole or has a zero at one end. A flipped bit leaves it neither, even in the last batch. The guards are
there because our own fault injector tears a write at any byte, which a checksum alone would call damage.

**A mark in the segment's header says how much was synced.** It is written after each sync and becomes durable with the next,
so it costs no sync. Whatever is missing below it is damage. A full segment's mark says that another follows, and the file
`first` names the oldest, so a lost segment is damage at either end.

One case is left. If the power fails before the kernel has written the last mark back, and sectors of the last batch then
also read as zeros or are cut off, that one batch looks torn. Only a second sync could tell.

Argued and not built: filling segments with a pattern other than zero, which narrows that case but writes every byte twice;
and keeping the mark in a file of its own, which no later sync would cover.

## What the tests found

- The mark has two slots, since it is overwritten in place. At first an unreadable slot was simply ignored. A lost block that
  took the newer slot and the first batches then lost two synced batches silently. A slot is written only after a batch that
  the other does not cover, so that batch is now required.
- Pebble creates a manifest, creates the marker that points to it and removes the old marker, all before one sync of the
  directory. Under power cuts that keep changes of names in any order, it lost its manifest. Level 1 now syncs each new name.

We planted 13 bugs, such as no seal, one slot, and no rewrite of unsynced sectors at Open. The tests caught 12, one of them
only by the luck of a draw. That one and the survivor now have a test each.

## Level 1

Until a cluster's level is 2 the first release must be able to read the log, so it stays in Pebble, with both faults fixed
from outside.

- Pebble never hears of a failed write. The goroutine that meets one waits for ever, the disk is left as after a crash, and the
  caller gets the error. That store's goroutines and memory stay until the process ends. Returning from `Fatalf` would not do:
  Pebble carries on as if the write had worked, and on other paths it panics.
- A side file counts the synced records. It is written after each append and synced within about 100 ms, so after a power cut it
  does not cover the last 100 ms. Nor does it cover what the first release appends during a roll back.

The upgrade copies the log while appends go on. For 300,000 entries it took 0.54 s, and the longest append meanwhile took 24 ms
(`BenchmarkUpgrade`, five runs).

**Pebble stays in every build.** Without it the `tally` example shrinks from 25.7 MB to 18.4 MB. But any node may meet a directory
or a cluster of level 1, which a build without it would have to refuse, and a build tag would take no module out of `go.mod`.
The `keelson` program would shrink by only 0.1 MB, since `keelson bucket` uses Pebble too. When level 1 is dropped, the library
loses Pebble with the package `level1`.

## A fault test that failed one run in ten

On two busy cores `TestFaultsLoseNothingThatWasSaved` failed 5 runs in 51 at level 1: Pebble's manifest named files that did not exist. It never
failed again for the same seed. The suspect was the test's disk, which takes its copy for a power cut while Pebble's goroutines run. It was the store.

A trace of every call to the disk took four processes and some minutes to catch one:

1. `Open` flushes, and the flush starts a compaction. That outruns the rest of `Open`, so no new write-ahead log exists yet.
2. The compaction writes its edit to the manifest, and the sync fails. A crash there does the same.
3. The next `Open` reads the edit from the page cache. With no write-ahead log it has nothing to flush, so it starts no new manifest. It deletes the compaction's inputs.
4. The power fails. The manifest on the disk still names them.

The first attempt at a fixed test had steps 2 to 4, and passed with the bug in place: the empty write-ahead log made Pebble start a new manifest. With
that file removed it fails 50 runs in 50. The manifest is now written anew before Pebble opens it. A sync alone would not do after a failed one.

## Pages of 4 KiB

Batches shared pages, and both marks share one. A disk that spoils the whole page that it is writing thus damaged a log whose synced part it had never been asked to touch.

| Option | Why not |
|---|---|
| Keep the partial page in two alternating header pages | It wastes no space, but is a new format, so a cluster at level 2 could not have it. Not built. |
| Fill each batch's last page with empty batches | Chosen. The second release reads them as they are. |

Appends of 200 bytes, taking turns on a busy machine, in three runs of 6,000: the median went from 171-247 to 172-253 µs, p99 from 444-706 to 474-746 µs, and
p99.9 from 1.1-2.3 to 2.2-2.4 ms. Zeros are now written 1 MiB ahead, or one sync in 64 would wait for the file system's journal. The price is space: 300,000 lone
entries would take 1.2 GB. So the disk keeps ten segments behind the snapshot at most, and a writer that has just restarted may hold a shorter tail.

If the marks' page is lost and the first batch is whole, the batches speak for themselves. Past the mark anything is a torn write, unless its first bad sector is one
bit from whole. A stale page of another segment fooled that at first: the place is the checksum's seed, so a place that differs in one bit looks like a
flip in the first four bytes. It does so in every sector of the page, and a real flip in one.

Two faults together can still do harm. Damage of several bits to the last batch, after a power cut that lost its mark, reads as a torn write. And `Open` wrote that
batch again in place, so a second power cut just then could spoil it. [That is fixed](bugs/spoiled-last-batch.md).
