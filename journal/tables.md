# Raw points in vectors, and tables of any size

## The problem

At b27aac5c every raw point became an object of 48 bytes with a pointer, and then another of 40, before any was tested or sent.
On a reader of two cores, a week of 14,000 turbines by site with `wind > 9` took 12.8 s and 1.9 GiB. One turbine's day at 14 rows a second, with ten fields, took 6.6 s and 1.3 GiB as JSON.
The garbage collector had 35 to 45% of both profiles. No answer could pass 128 MiB, and an analyst needed the bucket's keys and `points.sql`, which had had ten bugs.

## The design

[Queries](../docs/internals/queries.md#raw-points) describes it. These were the choices.

**A condition under an aggregate gathers nothing.** A run of rows can be tested as it is read, unless another run of its series has one of its times.

| How an overwrite is noticed | The week, cold: processor time |
|---|---|
| Each series' latest time. One that goes back is gathered for the whole slice. | 4.4 s |
| The same, but only the time in doubt is gathered | 3.7 to 4.2 s |
| Twelve spans for each series, which leave out its gaps | 1.5 s |

The wrong guess was that merged files do not overlap. After a plain load with six clients, four of the seven days had files whose times interleaved, though no point was written twice.
To go by the catalog's spans would have gathered all of those days.

**Parts of time, and not of series.** Parts by groups would be exact for every function, and would keep the series together. But the commonest export is one turbine's year of ten-minute means, whose one series is already past the planner's 200,000 rows.
So parts are of time, and statements whose rows depend on each other are still read at once.

**A part's size comes from the outcome.** A footer counts rows, but not those of a selection. The first attempt takes the whole range, so a small statement runs as before, and a large one wastes at most a few parts' worth.

**A second pass, in place of held rows.** A Parquet column needs its type before the first row, and `fill` needs to know a series before its first value. Where the names' kinds do not settle that, the rows are computed twice.
That also replaced the code that held all rows of a mixed column for JSON. The model of the manual found the one bug of this pass, in 6 of 12,000 questions: with a single function, no series was noted.

**JSON is streamed too, from 16 MiB on.** The turbine's day is 122 MB of text, so holding it cannot fit in 256 MiB. Below that size, an answer still has a true status and label, and a slow client holds no points.

**A broken CSV ends within quotes.** A proxy that speaks HTTP/1.0, or a script that ignores curl's status, cannot see a missing last chunk. So each piece is cut behind a quote that opens the next line. That also holds if the node is killed between two pieces, but not if a piece arrives in part.

**Formulas.** An apostrophe keeps a spreadsheet from running a string, and changes it for every other reader. It is added only in `text/csv`, and never to a signed number.
