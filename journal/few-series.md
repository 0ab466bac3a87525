# Reading a few series, and one field of all

## The problem

Most queries are a turbine's panel or an alert. A warm turbine's day took seven times the processor time that VictoriaMetrics does, since it decoded pages of tags and paid for a pipeline in each of its slices.
One site's day lay in most of the stripes, and did all that 1,900 times. A cold day by site made a request for each row group.

The figures are for 14,000 turbines with ten fields, and a day of minutes in 3.5 GB. The reader has two cores, and its bucket takes 40 ms. They are single runs on a very busy machine, so they give processor time
and requests, and may be off by a quarter. Each answer of a turbine's day was checked against the benchmark's model. Those of the other panels had the same totals as the last release's, where both read the same files.

## A few series

| Warm, each step on top of those above it | A turbine's day, ms | One site's day, ms |
|---|---|---|
| Before | 6.1 | 54 to 59 |
| The directory, decoded pages, and visits on the query's own goroutine | 5.0 | |
| A leg as one slice, with no cached result | 3.3 to 3.5 | |
| The total takes that slice's rows over, with no copy | 2.7 | 16 to 22 |
| Larger files, which took the last release's reader to 4.6, and other work on the encoding of answers | 2.0 | 13 |
| Fewer collections of garbage | 1.8 | |

That is 560 days a second for a core, against a target of 700. What is left is flat: a sixth each for adding rows and for writing them, and a ninth for the listing.
A listing that skips other stripes might gain a twentieth, and needs a new field in the public selection. It was not built.

One site's day still made 0.3 requests on average after 30 other sites, for row groups that none of those had touched. A reader that was [warmed](warm-readers.md) has fetched them all.

| Option | Verdict |
|---|---|
| The prototype: a directory, and compressed strips that each query decodes | It took a turbine's day to a third. But one site decodes 12,000 pages, and each alert would decode the newest flushes again. |
| Keep whole row groups decoded | Not built. A turbine's raw day would decode its stripe's 200 other turbines. |
| **Keep the pages that were needed, beside their chunk** | One mechanism serves panels and alerts. Times and counts are kept as lines that rise evenly, or a field's day would take 480 MB. |
| Choose between one slice and many by the rows that the directories show | Not built. A sum could then round differently on a warm reader and a cold one. The choice goes by the catalog alone. |
| Carry each alert's result forward | Not built beyond the slices that long raw ranges had already. Behind a balancer, a rule comes back to one reader of eight after a minute, when its raw ends have both moved. |

The cache used to keep ranges as they were asked for, so a panel by site and a turbine's panel shared nothing. It now keeps chunks, which are checked once.

## One field of all series

| Cold: requests; MiB; processor ms | A day by site | One site's day | Latest values | A turbine's day |
|---|---|---|---|---|
| Before, in 445 files | 2,415; 164; 2,530 | 939; 72; 940 | 300; 15; 550 | 18; 1.7; 64 |
| The new reader on those files | 2,431; 166; 2,430 | 816; 65; 750 | 301; 15; 440 | 16; 1.5; 56 |
| **Laid out by field, in 144 files** | **356; 120; 1,190** | 390; 41; 510 | 44; 3.7; 200 | 14; 1.2; 49 |

These ranges are of whole hours. The target for a day by site was 500 requests and 1 s, so its time is missed by a fifth. The history was a backfill, which leaves fewer files than live points do: a simulated day leaves 203, where it left 681.

| Option | Verdict |
|---|---|
| Larger files with larger row groups | Tried before. A day by site took 737 requests, but a turbine fetched 14 MiB in place of 3. |
| Those, with the places of pages in the footer | Not built. It is a new format, and a turbine would take a request for each column. |
| **Small row groups, whose chunks lie field by field** | It is plain Parquet, which DuckDB and every release can read. A turbine finds its row group by the tags that come with the footer. |

Parts of 12 MiB came first. Six of those could pass the size of one merge, and the odd one stayed apart for good, so one series lay in 30 files in place of 22. They now have a thirteenth of a merge.

It costs merges something. One that reads only some row groups of such a file makes about four requests for each field, where it made one in all. A delete of one turbine also rewrites files of twice the size.

## Alerts

`keelson bench dashboard-mix --alerts` gives each turbine and each site a rule on its last five minutes. With a million points a second and one writer, an alert took 1.7 to 2.2 ms. The profile was flat:
the largest parts were the listing and the look at each flush's directory, and decoding was under a tenth.

The target is 3,000 queries a second on eight readers of two cores, two thirds of them alerts, with a p99 of 0.5 s. **The first run at that size collapsed,** three times of three, on 32 cores whose host was busy.
It had a day of history, three writers, TLS and a bucket that takes 40 ms. In calm it refused 62 to 86% of the queries, and p99 was 5 to 10 s. A query made 0.1 to 0.2 requests, and no answer was wrong.

The panels by site took up to 30 s, and the alerts took 1.4 to 4.6 s at p99. A query takes a core dozens of times, and each time went to the back of a queue of hundreds. So the large ones, whose results
all their viewers wait for, never ended, and held their places. Two changes followed.

| Change | Why |
|---|---|
| The oldest query goes first, less twice the time that it has had (since taken back) | A node then ends what it has begun. Without the second part, one export would stop every panel. |
| A reader's cache counts as work for the collector | Collecting took a seventh of a busy reader's time. It now keeps up to 640 MiB more garbage, within an eighth of its limit. |

| One reader at 450 queries a second, on four busy cores with its writer: p99 in ms; refused of 9,000 | Cold | Calm | Replaced |
|---|---|---|---|
| Before both | 1,244; 480 | 3,027; 3,157 | 1,891; 1,566 |
| After | 349; 0 | 254; 0 | 84; 0 |

Those are single runs with three hours of history and a million points a second. Other work shared the cores during the first, and the two changes were not measured apart.

**At full size it collapsed again.** One run each at 3,000, 2,100 and 1,500 queries a second, with 6 or 12 hours of history, refused or gave up on 84 to 98% in calm. No answer was wrong.
The host withheld almost half of the cores' time, and writes took up to 12 s, so these runs say little of capacity. But the panels by site still took 30 s, and each answer took more processor time than in the first runs.
So the new order is not shown to help there, and may do harm: it slows the large queries for whose results others wait. The next suspects are that those waiters fill the 256 places of a node,
and that eight readers which all start cold under full load never catch up. Neither was traced. Start with a profile of one reader in that run, on a quiet machine.

### The order was taken back

b873dcfb then ran beside the same commit without that order, at once, on 16 cores each of a machine that ran nothing else. Each load ran once. Its host withheld 5 to 13% of the cores' time. No answer was wrong.

```sh
keelson bench dashboard-mix --realistic --small-readers --readers 2 --files 0 --history 3h --settle 2s --queries 350 --alerts 700    # and 500, 1000; and 750, 1500
```

| Offered to two readers, a second | Answered a second in calm: oldest first; in turn | Failed over all 80 s | The long panel by site in calm, p99 in s |
|---|---|---|---|
| 1,050 | 175; 470 | 80%; 49% | 24; 6.3 |
| 1,500 | 168; 497 | 87%; 66% | 26; 6.4 |
| 2,250 | 128; 441 | 92%; 77% | 28; 5.4 |

Taking turns answered about three times as many, and failed fewer in each of the twelve stretches. So the order of ab93ef0d was reverted, and the gain in the table above cannot be credited to it.
These loads are two to five times what was served, and none near the limit was compared. Two readers answer about 240 queries a second each under this overload, where the target needs 375.

[A later entry](busy-readers.md) traces the collapse.
