# The memory that requests and replies hold

Three legal inputs could end a node. A page of 10,000 files under 1,000 pending deletes was 1.4 GB. The budget for requests
counted bytes as they came off the wire, so 100 gzipped batches took a writer past 3 GiB. And a reply stayed in memory for as
long as its client cared not to read it.

The figures are from three cores of a busy machine. The tests in `e2e/memory_linux_test.go` cap the node with `RLIMIT_DATA`, so
that it dies where a container would. Each was seen to kill the node with its fix taken out.

| | Before | After |
|---|---|---|
| A full page under 1,000 deletes | over 2 GiB | 87 MiB, and 39 files to the page |
| 100 gzipped batches of 23 MiB | over 3 GiB | 844 MiB; 11 are saved and 89 refused |
| 1,000 clients that stop reading a page or a watch | dies at 1 GiB | 360 to 380 MiB |

## Pages

A page is bounded by bytes, at what gRPC clients take by default. Naming each delete once in a page, and pointing to it from the
files, would be a thousand times smaller in this case. It was not built: released clients read `pendingDeletes` on each file, and one
that missed the new field would show deleted rows. It could be asked for by a flag, but a released node refuses a field that it does not
know. So the wire still carries files times deletes. Memory does not: the files of a listing share equal lists, in the node and in the Go client.

## One budget, three answers

Reserving the worst case before building a page was dropped on paper: ten pages would fill the budget, and nearly all are tiny.
So a reply is counted as it grows, and what happens without room depends on what it is.

| Reply | Without room |
|---|---|
| A page | It is cut short. The first 4 KiB are free, so a listing of ordinary files always moves on. |
| A watch | It waits. Its events stay packed in the replica's history until there is room to decode them. |
| Another read | It is refused. At most one for each core is being built, which is the part that is not yet counted. |
| A change, or the status | It is sent all the same. A refusal would say that the change was not applied. |

## The deadline

A budget alone lets stalled clients keep it for ever, and a deadline for the whole reply would end a watch or a slow backup.
So each piece of 64 KiB has a deadline. How long a client that does read must wait, after 1,000 have stalled:

| Deadline of a piece | Wait |
|---|---|
| 30 s | 29.6 s |
| 30 s, or 2 s if it begins while over half of the budget is spent | 1.7 and 2.2 s |

Evicting the oldest stalled reply would do as well, and needs a list of replies and a lock. The second rule needs neither: those that stall
first can hold only half of the budget for long.

The deadline must be lifted after each write. In HTTP/2 it resets the stream when it passes, whether or not anything is being written.

## The status of 100,000 tables

With a retention and two rollups on each, a status was 22 MB and took 3.8 s, and a scrape was 45 MB and took 13 s. The status page and every
learner ask again and again. A status now has the 1,000 policies that are furthest behind. Finding them still takes 3 s
(`BenchmarkSurveyOf100000Turbines`), most of it in looking for each table's oldest expired file, so the result is kept for ten times as long as it took.
The scheduler's queue would answer at once, but only the leader has one, and lateness must show when there is no leader.

## Gzip

Connect's hook for a decompressor is not told which request it serves, so it cannot charge one. Charging a compressed body at deflate's
worst ratio, until it is decoded, would let eight bodies of 32 KiB fill the budget. So the server unzips bodies itself, gRPC's messages
one by one, and Connect sees plain ones.

All of this costs a commit nothing that `BenchmarkCommit` can see: 18.5 to 21.5 µs before and 17.9 to 20.2 after, in four alternating runs. A first
comparison, one build after the other, showed 25 against 40. That was the machine's other work.

## Watches of quiet tables

Every watch woke on every commit. Now each waits for its own table, and the replica tells it up to which index nothing happened, so it need not
keep up with the history to stay within it. `BenchmarkSaveBesideWatches`, µs for a save on five shared cores, one run each:

| Watches of other tables | 0 | 1,000 | 10,000 | 100,000 |
|---|---|---|---|---|
| Before | 8 | 67 | 163 | 16,300 |
| After | 9 | 10 | 11 | 41 |

What is left is each watch's check, once a second, that its node is not cut off.
