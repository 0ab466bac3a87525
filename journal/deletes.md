# Deletes, expiry and collection

Unless a number is given, an option was argued and not built.

**A delete is one record.** It applies to the files whose index is below its own, so committing it touches no file, and a
listing works out each file's pending deletes. A rewrite gets a new index and so escapes every earlier delete. It must have
applied them all: it names the index at which it read, and apply refuses it if anything hid rows of an input since.

**Expiry can bring an old value back.** File A holds a point and runs on into the present. File B overrides the point and
ends early. Retention drops B, and A's value returns. The options:

- Keep B while an older file overlaps it. One file with a fast clock would then hold back the whole table.
- Hide rows before the cutoff when reading. Lengthening the retention would uncover them again.
- Remember the span that expired, with its index, and hide it in the files that were there then. A backfill after a longer
  retention is newer and stays visible. This was chosen, and the same spans say which windows are frozen.

A single watermark for each table would be simpler, but one parked rollup would then stop all later retention. Spans join up
as they expire, so there is usually one.

**Files that the executor does not own** are dropped if covered whole. Otherwise the delete stays pending, and its one run
is recorded when the leader has done what it can. Each holds one of the table's 1,024 places until its files go.

**Expiry in batches.** A landing names its files, 4,096 at a time. Letting apply find them would make the entry tiny, but
its cost would depend on how many files straddle the cutoff. `BenchmarkExpiry`, 3 million files, at a load of 144 on 32
cores: 5.6 ms for the median entry and 31 ms for the longest. With `keelson bench expiry` (3 writers, 2 readers, 300
changes/s) on the same saturated machine they went in 38 s with no election, and saves took 70 ms at p99 and 173 ms at
worst. That run cannot tell the expiry from the machine. Once half of the cores were free, it took 27 s, and saves took
18 ms at p99 and 44 ms at worst, against 11 and 24 ms with no expiry. The target is 50 ms.

**Tombstones** are a queue of prefix-compressed records in immutable chunks: 38 bytes each, no pointers, and a checkpoint
writes each chunk once. A collection names only a number, so keys cross the log once.

**The pace of deletion.** S3 counts each key of a batch as a write, and promises 3,500 a second for one prefix. A fixed
3,000 would fall behind at 10,000 changes/s, so the rate rises by a quarter with each full batch and halves on a 503.
Against a limit of four batches a second, in fake time, 100,000 keys took 160 calls and 12 refusals, through a change of
leader: a throttled job is redone whole, and that is the waste. Nothing was measured on S3.

One locked object at the front of the queue would stop all deletion. After five failures its batch moves to the back.

**A failed job's id** at first changed with each attempt, so `job retry` raced with the next one. It now keeps the first.
