# Merges without a sort

## The problem

A busy table's points were merged twice: into stripes after about ten seconds, and within each stripe after ten minutes. Each merge sorted, and a writer decoded both of its sides. For feed C that came to over 400 ns a point, a sixth of all that the cluster spent.
A pile takes 60 bytes a row, since it spells out each row's tags, time and version. So at the customer's peak it held two seconds, and a series had two values in each row group.

The figures are the processor's ns a point in `BenchmarkMerges`, on a machine that was very busy. The sides of each table ran at once or in turn, and two runs differed by up to a fifth.

## Transposition

Each value of the stripe tag is taken for a device. Its rows adjoin in every flush, and mostly have the same series as last time, with one time and one version. So [the rows are held](../engine/internal/transpose/hold.go) as their numbers and a note for each such stretch, at under 10 bytes a point.
Each device is then put in order by counting, in a few hundred KB. Sparse fields, series that skip seconds and posts that come late or twice all stay on that path. Any other overwritten point sends its row group to the sort.

| Feed C, 35 gateways: merge; check; bytes a point | First, of 7 s | Second, of the minute |
|---|---|---|
| Sorting | 169; 71; 1.56 | 138; 89; 1.04 |
| Transposition alone | 107; 71; 1.56 | 104; 91; 1.03 |

An earlier prototype numbered whole series and arranged a stripe at a time. It left sparse series and fields to the sort, and took 160 ns for a minute where this took 110, though at a busier moment.

Two smaller changes followed. The check hashes a series once for each run and not for each row, and the encoder finds a block's differences and their bounds in one pass. On a minute of C they took the merge from 110 to 99 ns, and the check from 69 to 64.

| With those, 14 gateways, best of two: merge; check | First, of 10 s: before | After | Second: before | After |
|---|---|---|---|---|
| A | 51; 30 | 49; 28 | 44; 36 | 44; 34 |
| C | 157; 67 | 95; 63 | 137; 112 | 94; 77 |
| Series that churn | 181; 74 | 108; 71 | 146; 116 | 126; 95 |
| Late posts | 163; 66 | 99; 66 | 138; 105 | 102; 75 |
| Posts that are sent twice | 207; 155 | 129; 141 | 126; 102 | 94; 80 |
| Series that skip half of their seconds | 200; 93 | 190; 84 | 190; 138 | 161; 113 |
| Strings, which are still sorted | 296; 98 | 297; 100 | 232; 191 | 236; 188 |
| A random value of the stripe tag for each series, also sorted, at a busier moment | 474; 173 | 449; 167 | 190; 142 | 195; 133 |

Feed A gains little, since its ten fields share one row's sort already. What is left of a merge of C is about 40% encoding, of which nearly half is Zstandard, and a fifth each of arranging, holding and decoding.
The times, their nanoseconds and the versions repeat for each series of a device, and are still encoded for each row. A format that said so once might save a fifth of the merge and more of the check, and was not built.

**The sort stays.** Strings would take 30 bytes a point, an original may hold a point twice, and a table's first merge has no stripe tag yet. The check also sorts where it has to merge again, so it shares no mistake with the merge.

**Wrong guesses.** Series were first left in the order in which they were seen. Those that skip seconds then took 4.03 bytes a point for 3.81, so they are ordered by name.
And one late post, which shares a flush with a later second, sent its whole row group to the sort: 257 ns a point. Such a series is now sorted by itself.

## Copies

A *slab* is the row groups of one file that overlap in time. If no other file has a row at its times, nothing hides one, and it is about as wide as the merge's pieces, it is copied as bytes. A file of other columns or another scale is decoded as before.
The writer compares such a slab's bytes and what the footer says of them with the original's, which was checked when it landed. A checksum was the first plan, but the seal's CRC is easy to forge.

| Ten minutes of one stripe from its minutes: merge; check | A | C |
|---|---|---|
| Transposed, as when the minutes overlap | 40; 19 | 72; 75 |
| Copied | 8; 1.3 | 4.6; 1.5 |

That serves the merges from the third on, and a delete of a part of a file's time. One late point has its own piece transposed, and leaves the others as they are.

## One merge for each minute lost

With the rows so small, a whole minute fits in about 1 GB, and the second merge would then only copy. [That was built](one-merge-a-minute.patch), on dda05454: a busy table's flushes wait until their minute has ended.

| All merges and checks of a point | A | C |
|---|---|---|
| Two merges | 126 | 330 |
| One, and a copy | 85 | 155 |

But every panel and alert ends in the open minute, which then lies in flushes. In `BenchmarkOpenMinute` with 30 s of it gone, a query of one turbine took 7.5 ms for 3.0, and a cold reader made 1,364 requests for 377.
Both builds then ran `keelson bench dashboard-mix --writers 3 --readers 2 --files 0 --gateways 50 --history 1h --duration 45s --queries 15 --alerts 30` once, side by side on four crowded cores.

| | Two merges | One |
|---|---|---|
| Processor seconds: readers; compactor; writers | 81; 21; 131 | 103; 18; 130 |
| The median query in the calm stretch, ms | 12.1 | 15.7 |
| p99 on a reader that has just started, ms | 424 | 4,151 |

The run ended before any second merge, which would have cost the first build about 8 s more. So the readers paid twice what the merges saved, with fewer queries for each point than the customer has, and a new reader waited ten times as long. The early merge stays.
It would be worth another trial for feed C, which the mix cannot send, or once a reader's cost no longer follows the number of flushes.

The first two runs of that comparison showed no difference at all. The picker took only files of all stripes for flushes, and a real flush lacks a few. Its test had made the same assumption.

## How it was checked

A random test merges fleets with every habit above, under deletes and little memory, and has each merge compared with its inputs. Another offers the check twelve forgeries of a copy.
Ten bugs were planted by hand, and they caught eight. The test then learned a field that begins late, and caught the ninth. The tenth differs only where two merged files have the same points in mixed versions.
