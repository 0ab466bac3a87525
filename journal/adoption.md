# Adopting Parquet in place

Existing Parquet, of which a user may have 400 TB, could not be brought in. A file's key had to start with a fresh id, and a renamed copy was listed but could not be queried.
Unless a number is given, an option was argued and not built. [A later design](checked-adoption.md) reads every value, refuses repeats and follows copies.

## What the catalog calls an original

All that makes deletion safe rests on keys that are never used twice: tombstones, holds, restores, undo, and every cache of bytes or footers. A user's key breaks that.

| Option | Verdict |
|---|---|
| Copy each object to a key of ours | It doubles the bill for storage. |
| List the real key, with the ETag and version in new fields | Each read would have to pass them on, through an interface that has only a key. One cache or wrapper that forgot would answer wrongly in silence. Restores and undo would meet one key twice. |
| **An alias that holds the key, a fresh id, the ETag and the version** | Chosen. Only the client of the bucket resolves it, so no caller can skip the check, and nothing that goes by keys had to change. |

The API shows the real key beside the alias. The price is memory: the catalog shares a key's text among neighbours, and no two aliases are alike.

A read compares the ETag of its reply. `If-Match` would do the same on S3, but a store that ignores a condition answers 200.

## No object twice

The first idea was to skip the keys that are live. That is wrong as soon as a delete has rewritten a kept original: the next run adopts it again, and the erased rows return.
So an original is remembered after its file has gone. Its tombstone moves to one of two queues when it is collected. We first meant to do that at the burial, but an undo revokes
tombstones, and would have had to edit both queues.

The catalog has no index by key. One for adopted files would be a fourth map in every snapshot. Instead the writer checks in one state, as the sweep does, and the log refuses the change if
another adoption has been saved since. The writer holds 24 bytes for each object that was adopted under the prefix before, and a first run holds none.

Only writers judge by those queues, so a paged reader keeps stubs in their place, as for other tombstones. It first held about 108 bytes for each original in the test, and now holds under one.
The first test of that could never have passed, since its queues did not fill one chunk.

## A key that is uploaded again

[The Spin model](../spec/originals.pml) has a user upload one key three times, with either of two contents, beside two adoptions and DELETEs that arrive at any time. Each of these weakenings breaks it:

| Weakening | What goes wrong |
|---|---|
| Adopt a condemned key once it holds a new upload | A late DELETE takes a live file. |
| The same, and delete with `If-Match` | The same, since equal bytes have equal ETags. |
| Delete by key in a bucket with versions | The same |
| Forget a kept original, or commit without the check for a later adoption | An object is adopted twice. |
| Read without comparing the ETag | Other bytes are read. |

The model also shows the stated limit: without versions, a late DELETE takes the user's new upload. The test of a stale leader shows both outcomes on real processes.
Our own S3 server has no versions, so that half runs on SeaweedFS. A node refuses to start on it while versioning is on, for a fault in its listings, so the test turns versioning on once the nodes run. Nothing has run on Amazon S3.

Deleting a version uncovers the one before it, which may hold the erased rows. So a version that is older than a condemned adoption is refused.

## Repeated rows

Rollups, queries and merges all rely on a file to hold each point once. Another program's may repeat a row, even in another row group.

| Option | Verdict |
|---|---|
| Refuse such files at adoption | It would read the times and tags of nearly every file, since neighbouring row groups share an instant. |
| A flag on the file, which each consumer heeds | A second path in each, and in every one that is written later. |
| **The reader drops the overwritten cells** | Chosen. It reads the times of the later row groups whose bounds overlap, then their tags if a time does, and their fields only if a row is repeated. |

That is quadratic in the row groups of a file that is shuffled or has no statistics. We guessed that it would do, and it did not. Such a file is now first surveyed by the hashes of its rows, which leaves only the groups that do repeat one.
One that is shuffled and also repeats rows was still quadratic: with 40 row groups, a rollup read 12 times its size. The survey now goes on to walk such a file from its last group to its first,
and marks the overwritten cells of the wanted fields. It compares exact keys, and holds only those whose hash came twice. The rollup reads 1.1 times the file with no repeats, 1.4 to 1.8 times with 50 or 2,000
in 40,000 rows, and 2.4 times if every row comes twice. Exact keys for all rows would have doubled the survey's memory, and a list of the pairs has no bound.
The random test missed a planted bug, in which a repeat with no value revived an earlier one, so that case has its own test.

| A total of 12 million rows in one file, on three busy cores | First design | With the survey, and pages decoded as vectors |
|---|---|---|
| Sorted by time | 1.9 s | 0.9 s |
| Sorted by turbine | 1.7 s | 0.7 s |
| One row group, with INT96 | 6.7 s | 2.6 s |
| No statistics | 28 s | 5.8 s |
| Shuffled | over 60 s | 6.8 s |

The vectors alone took `BenchmarkRead` from 480 to 210 ns a row. The survey does nothing for a sorted file.

The emptied rows stay, so a rewrite's account still adds up to the footer's rows.
A random test found that a merge dropped twins which had no cell at all, and then failed its own account.

The files of one change share its index, so two of them with the same point had no order. Each file now gets a reserved index as the version of its rows. Files share one if their times or their folders' tags are apart.

## What the real writers showed

DuckDB and pyarrow write one table in 49 ways, and each value is compared with one that the test works out. That found a silent misread. In its second format DuckDB takes the differences of
32-bit integers in 64 bits, and the library decoded -2147483648 as -2147483643 with no error. The footer's bounds show when that can happen, and such a file is refused.
Numbers of every other width decode alike. No real Spark was run: its files were made by pyarrow with Spark's options.

NaN and the infinities count as null, since no point can hold one. An error would have let one value stop a table's rollups, and footers do not always show them.

Kept originals are not merged, since that would be a copy of all the small files.

## Large files

A delete held the whole copy of a file in memory, as it does for the engine's own. For an original of 831 MB the writer peaked at 4 GB, and one of over 2 GiB could never have been erased.
The copy is now made in pieces of about 64 MiB, and a fresh writer with no limit on its memory peaked at 2.3 GB. What one job could not copy is refused at the door.

## What a tester found

A model that had not written the code found these, all without a fault. Most come from two aliases that name one object, which the Spin model leaves out: it has no drop, undo or backup.

| Find | Now |
|---|---|
| After a drop and a second adoption, a delete told the operator to delete originals that were live. | An alias says if its key was adopted before, and the older tombstones are then not named. |
| It named them while an undo was still possible, and the undo then listed a missing object in place of the good copy. | They are listed only once no undo or backup can need them, and an undo asks the bucket. |
| A backup did not keep a kept original from being handed over. | That adoption is refused. |
| A write over a kept original counted as its erasure. | The key must be gone. |
| Times in decimal bytes were listed in 1970, since the length of a bound was taken for its value. The change to vectors had brought that in, and no test had such a column. | Those times are read. |

## Speed

One request gives the footer and the version id, and at first a page of the listing was one change. With 192 reads at once and no pace, on an idle machine:

| | Objects a second | p99 of saves, before and during | Elections |
|---|---|---|---|
| A million, 40 ms, 12 cores, one run | 3,393 | 6 and 19 ms | 1 |
| 100,000, with TLS, slow disks and a p99 of 300 ms, 10 cores | 2,654 to 2,709 | 24 to 26, and 39 to 52 | 0 |
| 100,000, 40 ms, writers of two cores | 2,690 to 2,746 | 6 to 9, and 74 to 168 | 1 in each run |

That met the rate and slowed saves. Most of an object's 0.6 ms is in the S3 client, outside the budget of cores. Three changes followed together: a pace that yields when the run is woken late,
no reserved index for files of different series, and fewer reads at once for the leader's digest of series, which had begun on the adopted files.
[The result](figures.md#adoption) is a trade. On two cores the p99 of saves fell to between 22 and 41 ms, and the lead moved in one run of three. The rate fell to about 2,000 on large writers, and below it on small ones.
Saves were still slower than with no adoption, and what each of the three changes gained alone was not measured on an idle machine.

## Why saves were slow

We suspected the size of an entry and the garbage collector, and varied each alone. Each row is one run of 36,000 objects on ten cores of an idle machine, beside two others, with three writers,
300 changes a second and a bucket of 40 ms. This trial build saved a page's changes one straight after another. Before the adoption, the p99 of saves was 4.1 to 6.8 ms.

| Files in a change | Other setting | Objects a second | p99 of saves, ms | Elections |
|---|---|---|---|---|
| 1,000 | | 2,303 | 24.5 | 0 |
| 64 | | 2,316 | 14.7 | 0 |
| 16 | | 2,302 | 11.3 | 0 |
| 1,000 | `GOGC=1000` | 2,289 | 33.4 | 0 |
| 64 | `GOGC=1000` | 2,289 | 15.8 | 0 |
| 64 | `GOGC=off` | 2,230 | 16.8 | 0 |
| 64 | `--realistic`, where the p99 was 22.3 before | 2,259 | 27.5 | 0 |
| 1,000 | Writers of two cores | 1,566 | 28.1 | 1 |
| 64 | The same | 1,516 | 25.9 | 0 |
| 16 | The same | 1,587 | 23.1 | 0 |
| 64 | The same, and `GOGC=1000` | 1,897 | 29.1 | 0 |

The entry was the main cause on large writers. A file took about 20 µs to apply on a busy machine, so a page held every writer's loop for about 20 ms, twice a second. The collector was a wrong guess.
The rate rose from about 2,030 at every size, since the reads no longer wait for the next listing, nor the next page for the archive.

A change now takes the objects that have been read, so changes are spread evenly. A fixed size would not do, since a run saves one change at a time: 16 files at 17 ms are under 1,000 a second.
So the size follows the time that recent changes took, from 16 up. A page is reported once it is archived. What the even spread gains alone was not measured.

Saves are still slower than with no adoption. The leader takes about 0.85 ms of CPU for each object, all its other work included, and the S3 client is the largest part. So 2,000 a second would fill
1.7 of two cores, and saves there wait for a core whatever the size of an entry. What is left on large writers has not been traced.
