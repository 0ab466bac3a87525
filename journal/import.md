# Loading an export

**The problem.** The manual had users cut an export with `split`. A piece then lacks the comments that name its database, so the points of `test` overwrote those of `prod`. A cut inside a string made points of its contents.

**The choice.** `keelson import` finds the entries with the writer's own parser, and names the bucket in each request. A table that has a bucket also refuses a write that names none.

| Option | Why not |
|---|---|
| Cut at line feeds, and count quotes | A quote in a tag, or one damaged line, would put the command and the writer at odds about every later line. |
| Stream the file in one request | A write is ordered by when its body has arrived, and a failure would start it all again. |
| Send pieces in parallel | An export has each shard's files and then its log, and the later line must win. |
| Read the file twice, to refuse two buckets before saving any | It rules out a pipe. The second bucket's lines are refused and named anyway. |

**Tried on a real export.** InfluxDB 1.6.7 took 3 million values, with strings that hold line feeds and false comments, 3,000 field names, Latin-1 and a correction that was still in its log. `influx_inspect` 1.8.10 made 137 MB of them.
The load took 3.9 s on four shared cores, with one of three writers killed during it. The counts, the sums and the last string were InfluxDB's.

**Traps.** `io.ReadFull` gives the same error for the end of a file as gzip does for one that was cut. A plain file that is cut inside its last timestamp is still line protocol, with a point in 1970, so such a last line is not sent.
