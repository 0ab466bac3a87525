# An adoption that checks what it takes

The [first design](adoption.md) read only footers, and knew an object by its ETag. Testers, all models, lost rows by both. Unless a number is given, an option was argued and not built.

## Finding repeated rows

| Option | Verdict |
|---|---|
| A larger sample | It finds a missing tag, and misses the hour that a change of clocks repeats. |
| Refuse only with `--delete-originals` | The answers of a kept table would still lack the rows. |
| Compare each page with the earlier ones, and refuse the later file | The earlier may have been merged and deleted by then. And the next run would take the refused file for a correction. |
| Compare with all of the table | It ends the promise that an adoption is a write, and reads the table once for each page. |
| **Compare the whole folder first, and refuse both files** | Chosen. Every run gives the same verdict, from any cursor. |

Footers and folders split the files into groups that may share a point. A group is compared by the span of each series in each row group, which clears sorted files in one pass.
What is left is compared by row, and then by field, so two files with different fields for the same rows are not refused. A step that does not fit into memory takes several passes, each for a range of hashes.
So the cost is quadratic for very large groups that are shuffled. Sorting on disk would mend that, and was not built.

The price is that a run holds its whole listing, and that a writer's failure loses the comparison so far.

## Knowing a copy

| Option | Verdict |
|---|---|
| Go by the size, or by a digest of the footer | Other values can have both. |
| An order that changes a file's alias | Tombstones and backups hold the old one, a restore has no log to put it into, and level 5 is frozen. |
| Each node hashes the object when its ETag differs | Every new reader would read the whole archive. |
| **A note in the bucket, which the client follows on a miss** | Chosen. It holds at every level and in every history, and moves with the bucket. |

The evidence is mostly the old ETag itself, which is an MD5 of the bytes or of their parts. That also serves the files of the last release. If an adoption cannot work out the ETag from the bytes, it notes a SHA-256.
Nothing has run on Amazon S3.

## What it costs

One writer and the local bucket shared four cores of a busy machine. Each figure is one run.

| | Last release | Now |
|---|---|---|
| 10,000 files of 60 rows, in folders by turbine | 4.3 s | 8.6 s |
| 20 million rows in 10 files that follow each other, 324 MB | 0.1 s | 1.5 s |
| The same rows dealt at random to 10 files, 349 MB | 0.1 s | 26.5 s |

Small files take two requests where they took one, at the same pace.

## Real writers

DuckDB, pyarrow 25, Polars 1.44 and Spark 4.1.2 wrote 180,000 rows in 27 ways: by default, with other codecs and page formats, in folders with a null among them, shuffled, and as a stream with a failed file.
Each gave DuckDB's count and sum, and again after a rollup, a delete and merges. DuckDB cannot read Spark's `lz4`, which was compared with its source. That was one run by a script, and only DuckDB and pyarrow are in the tests.

## A late DELETE with no versions

It [now spares other bytes](bugs/late-delete-takes-a-new-upload.md), but still takes the adopted ones if they are put back. A DELETE can be conditional only on the ETag. In one history the key holds the handed-over object, which must go. In the other the user has uploaded
the same bytes again, which must stay. The request and the ETag are the same in both, as the Spin model shows.
