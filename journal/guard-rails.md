# What the commands ask, and what they claim

Each of these was a command that exited with 0 and had done something else than its user meant.

## How large a change is

The guard counted files. A table's history is in few large files and its last minute in many small ones, so `30m` for `30d` took 200,000 of 200,030
rows unasked. It now goes by rows or bytes. A file that is touched in part counts whole: sharing its rows out by time was dropped on paper, since
a backfill can put nearly all of them at one end.

That rule is wrong for the rollups that a delete reaches. A rollup has few files, so the least delete touches over a tenth of it, and every
script would need `--yes`, which is the end of a guard. There the rows that really match decide, when the search was complete.

## Whether a delete matches

Only the executor can tell, and only by reading. The search goes through the files in lots and stops at the first lot with a match, or after 5 s. So a
right delete costs one lot, and only a slip costs more. It warns and does not refuse: an erasure of a turbine that never reported is a fair order, and
a table may be too large or too damaged to search.

## Repeating `now-1h`

A repeat with `--id` was refused as another body, since `now` had moved. Printing absolute times beside the id would have mended the message, but not a
script that passes its own id twice. An id carries the time at which it was made, so `now` is that time. The price is that an id made minutes ahead of
its command moves `now` back as far.

The dry run before a repeat may be refused because of the first attempt, as when the table is dropped already. With `--id`, such a refusal passes on to the
change itself, which has the first answer.

## `--tag a=1,b=2`

Splitting it would do what most users mean, and silently change `--tag dn=CN=a,OU=b`, which worked. It is refused, like `6M`, and line protocol's `\,`
says that the comma is meant.

## A selection with no span

`model.Selection{Table: t}` picked the first instant of 1970, and listed nothing. Refusing it would also refuse a real query of that instant, which the
engine passes on as it is. Taking it for all of time gives that query more files than it needs, and no wrong row. The RPC has no such case, since its
ends are absent or present.

## A rollup that no writer can read

The log cannot judge this, since executors are not replicated. The answering node's own executor is not enough either: it may be a reader that has none,
or the last writer of a roll that adds one. So a node that cannot read the table asks each writer, and refuses only if all say no. A writer that is down
counts as able. If it was not, the windows stay due and are named, as they are when a foreign file arrives later.

## "Erased"

A delete is erased when it has finished in every table, the tombstones made until then are collected, no backup from before holds objects, and a pass
of the sweep that began an id horizon later has ended and its orphans are collected.

**The wrong guess** was that the last condition could be left out, by speaking only of objects that the catalog had listed. The model of histories then
found "erased" rows in the bucket twice: in the first upload of a write that was sent again, and in the files of a history that a restore had ended. A
user who asks wants to know about the bucket.

The state keeps a short list of passes and not only the last. Passes come faster than the grace, so with a trickle of orphans the last one's would never be collected yet.
