# A point written twice

The interface promises that a point written twice counts once and that the later value wins, so that a client may retry on any
writer. Writers share nothing but the log, so "later" is the log index of the file. That settles fresh files. Everything that
maintenance does afterwards can undo it, and each of the cases below was found on paper before the code was written.

## Rewrites change a file's index

Compaction and deletes add their output at a new index, above files that they never read.

| Option | Verdict |
|---|---|
| One order for each file, in its `meta` | Right only if a merge takes every overlapping file between its oldest and newest input. A late write breaks that at any moment, and a delete rewrites files one by one. Not built. |
| The writer's clock as a version | Two writers disagree, and the promise would rest on their clocks. Not built. |
| A `_version` column in rewritten files | Any subset of files may be merged. Built. |

The value wins field by field, so two versions of a row stay two rows, each with the fields that it still owns. Merging versions 5
and 9 into one row called 9 would let 5's fields beat a version 7 that lay in another file.

## Retention can uncover an old value

Retention drops whole files. Take a file over times 10 to 100, and a later one that corrects time 10 alone. At a cutoff of 50 the
correction goes and the mistake comes back.

- Hiding everything before the current cutoff fails when retention is lengthened.
- Padding each file's span to a fixed partition makes overlapping files expire together, but makes rollup windows due again that
  got no point.
- Holding a file while an older one overlaps it never ends, as steady ingest overlaps in one long chain.

So the log remembers the spans that retention dropped, and listings hand them to the older files as `Expired`. A rewrite that
read its inputs before such a drop is refused, as it is after a delete.

## A retry after an unknown outcome

When the catalog refuses a flush for what it holds, the flush is halved and saved again, so one expired write cannot fail its
neighbours. That is done only if the first attempt was refused. After an unknown outcome the first change may still land, later
than a second copy that was already acknowledged, and later than whatever the client wrote next.

The same race remains between a client and a writer that it gave up on. The writer drops a write whose client has disconnected,
and checks again just before it commits. That narrows the race and does not close it: a write that got no answer may take effect
later.

## Checking it

`TestEngineAgreesWithAMapOfPoints` runs random writes, deletes, expiries, rewrites of arbitrary subsets and chained rollups over
24 instants and 9 series, beside a map from point to value. It sets the scan's memory as low as 50 bytes.

Its first run found a real bug. A scan that runs out of room splits its points by hash, and the hash covered the address of an
interned series. The collector freed the series between two passes, so points were counted twice or not at all. Series are plain
strings now.

It caught each of six planted bugs: no version column, the first value of a flush winning, settling a time too early, ignoring
`Expired`, ignoring a delete's tags, and a second pass that starts from the beginning.
