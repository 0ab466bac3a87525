# A narrower face for an embedding database

## One call for a write

**Problem.** Four mechanisms keep a late write from undoing a newer one: a reserved index, a lease that doubles, the time of arrival, and a
question to the node that passed the request on. The guide gave them as four rules, and only the built-in engine followed them, in about 330 lines.
The example database followed none, so an event that was held up could outlive a delete.

| Option | Outcome |
|---|---|
| Reserve in each request's own handler | The simplest call, but it costs a log entry for each request, where a flush of many now takes one. Sharing an index between two files would leave a tie between two values of a point. |
| `BeginWrite(requests...)` that blocks, and reports those that must begin again | The caller would again have to halve a refused batch, and to run each question on its request's goroutine. |
| A write for each request, and a function that builds the change | Chosen. The node calls the function again whenever a client leaves or a delete overtakes. `Commit` is `CommitAll` of one. |

The code moved into package `txn`, which is public so that a stand-in of a node, or a write that comes by another protocol, can use it. The four old calls stay,
since they are its steps. A test builds the previous release's example against this tree.

Two rules changed on the way.

- A change names origins only for the tables that it adds to. See [the bug](bugs/overtaken-write-gives-its-old-bucket.md).
- Rows are left out only for a delete that stands before a logged refusal of the same write. Before, the writer also took deletes that came
  between the refusal and its question, and the log did not show that those had cost the write its rows. It costs an overtaken write one more entry.

## One call that describes an object

**Problem.** Five optional interfaces asked what an object holds: `Inspector` for the ingest right, `Confirmer` for a compactor, and three `Describer`s for `take-back`.
Each executor had to write the comparison with the stated file itself.

`DescribeObject` now returns the span, the rows and the meta, and Keelson compares. The three for `take-back` lost their user with that command.

The first idea was to keep `Describer.Describe` as the one call. But a describer had to refuse a rollup's file, so every merge of a rollup would have failed in a program that
has one. The second was a field in the description by which the engine refuses the ingest right. That would have had a writer parse a stranger's Parquet in order to refuse
it, so it is an ability, `Private`, which needs no read.

Inside the node, an executor now has the type `model.Streamer`. Package `guard` adapts the simple form, once.

## The write that got no answer

If a proxy hides a hang-up, no node can tell the first attempt from a slow one whose client still waits. It is then concurrent with whatever the client
sends next, and either order is linearizable. What Keelson adds is the bound of 15 s, which the log enforces. So this is a limit in the promises, and
`TestAWriteWhoseHangUpIsHiddenLandsWithinItsTimeoutOrNever` holds a write up before and after its reservation, on both sides of the bound.

## What specs and values cost

Three runs each, on three shared cores. Decoding the example's JSON takes nearly all of a rollup's time, so a spec's cost is within the noise.

| `BenchmarkSpec` in the example: a rollup of one file | 100 events | A million |
|---|---|---|
| With no spec | 0.16–0.20 ms | 1.8–2.2 s |
| With the rollup's spec | 0.19–0.21 ms | 1.8–2.2 s |
| Behind a delete that has one | 0.19–0.20 ms | 1.9–2.2 s |

| `BenchmarkValues`, without the log | Among 10 keys | Among 4,096 |
|---|---|---|
| Setting one, and making the patch for readers | 45–52 µs | 111–126 µs |
| Getting one | 0.34–0.36 µs | 0.45–0.58 µs |
