# Frozen windows, and what a file has seen

## The problem, and how we knew

Thirty-two small cases, each run through the public interface of 9824077, lost or miscounted points while `status` said that
nothing needed a person. Reading the state machine showed that about half had one of two causes.

1. **What was known of a rollup hung on its source's policy.** Clearing or widening the policy wiped the dirty and frozen windows,
   and setting it again guessed them back from the files. The door looked at one table's clock, and not at the chain. So 61 of 181
   accepted points reached an hourly table, and a widened rollup kept 60 of 360.
2. **One index did two jobs.** `File.Index` ordered overwrites, and also said which deletes a file had seen. A rewrite's output gets a
   later index, so it had to be refused whenever a delete or an expiry came while it ran. With one every 2 s, none ever landed.

## What we chose

**A rollup is a record on its target** (`jobs.Tier`), which lasts as long as its rows. A window is current, dirty or frozen, and every
rule keeps one invariant: a window that is not frozen can be made again without loss. The rest follows. A write is refused under a
frozen window at any height. Retention waits for dirty windows above and below. A delete is applied to every target in the same entry.

**A file records the index that it has seen** (`AsOf`). Every rewrite lands, and newer deletes stay pending on its output.

Three things were not in the first sketch, and each came from a history that broke it on paper.

| History | What went wrong | Rule |
|---|---|---|
| Clear a rollup, write, let the raw rows expire, set it again | The window is frozen, is not dirty, and lacks a point. `wholeUntil` called it whole | A fourth fact, *short*, which only the label reads. It is marked where the point is missed, on every tier above, since the lower tier may expire first |
| A delete cuts a window under a trickle of late points | The window never stops being dirty, so "the cut windows have landed" never came true | A dirty stretch carries *owed*: the index that a job must have read. It passes up the chain with each landing |
| One late point a second into yesterday | "Due only once all that feeds it is whole" never holds for the daily tier, which starves | A tier waits for what was saved until 10 s after it fell due. A landing hands its waiting time up, so a third tier is not fooled by a fresh mark |

## Options that we did not take

| Question | Option | Why not |
|---|---|---|
| A delete cuts a window | Hide the matching series in the whole window at once, and make it again | Deleted rows would never show, and no *owed* is needed. But until the window lands, rows that nobody deleted are missing, and for good if the rollup is paused and a restore then loses raw files. A rollup must not shrink |
| Siblings whose windows do not divide each other | Expire by their least common multiple | 7 and 30 days would keep raw rows for 210. The widest window decides, and a sibling's window that it cuts freezes whole |
| Reopening a span | Thaw it, and replace a window only when a point arrives | A window would then be neither current, dirty nor frozen, and a later delete that cut it would empty it unasked. Reopening replaces at once, and says so first |
| Thawing an empty window | Look only at the rollup's own files | The table below may hold rows that an operator deleted from the rollup. The whole chain must be empty there |
| Stripes | A mask alone, with the tag fixed for the table's life | A writer with a flush in flight could not be told of a change, and the tag that compaction picks could never be put right. A mask names its tag. The catalog shares that text between neighbours, as it does the key |
| The old levels | `if level` in each rule | Refusal texts are replicated too. The old rules are a frozen copy, and a mirror shows their tables in today's form, so the planner and the API are written once |
| Marking *short* | When a landing meets a frozen window above | A repair after a restore then marked an intact hourly table as lacking points |

## Many tables

The tables were one message in a snapshot and a tree by name. They are now a trie on the name's hash, three levels of 16. Its shape
depends on the names alone, so replicas store the same 256 chunks, a chunk is encoded again only when it has changed, and the scheduler
finds the changed tables by comparing pointers. The price is that listing them by name needs a sort.

## Wrong guesses

- We thought that a delete could not retire while any older job was open. Only a rollup matters: the inputs of an older rewrite are gone by
  then, so it cannot land. An *erasure* does wait for such jobs, since they may have uploaded a copy of the rows.
- The first merge of dirty stretches took the oldest waiting time for the whole span, as level 2 does. Under a stream of wide files no
  window's time would ever advance. Each stretch now keeps its own.
