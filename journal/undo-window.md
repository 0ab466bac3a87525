# An order destroys nothing until it is final

## The problem

A wrong delete on a Friday is found on the Monday. [The undo that replayed the log](live-undo.md) lasted 15 minutes, and could not last longer: it did again every merge and rollup since the mistake.
It lived in ten packages, had [five mechanisms for its deadline](undo-promises.md), and was the root of seven known issues. A tester, which is a model, tried a backup and a script the next morning, and got back 30,030 of 44,640 points.

## The design

[The internals](../docs/internals/undo.md) have the rules. The old design is in the history of this repository, up to the commit that added this page. These choices were argued, and the losers were not built.

| Question | Chosen | What lost, and why |
|---|---|---|
| What does a merge do with hidden rows? | It carries them, and its output has two indexes. | To leave such files alone stops all merges under a steady trickle of deletes. With one index, a delete that is final at once could never retire behind an earlier one that is not: its files would still look older than it. A list of finished files in the delete grows with the table. |
| When does retention wait for a delete? | Only in windows that were made without its rows. | To wait wherever a delete reaches stops retention for good, since most erasures name all time. |
| How is a shorter retention taken back? | It only veils rows for clients, and the state goes on under the old retention. | To expire as usual and save what that changed needs a copy for each step of the cutoff, interleaved with real expiries and with the retentions of the other tables of the chain. |
| What does a longer retention do to veiled rows? | It shows them again. | To make the shortening final there would punish the most natural repair. |
| How is a drop taken back? | Its record holds what was known before, and later entries that build on it are noted as they come. | A rollup that stays linked as a ghost must be hidden from every query and every rule. A shadow state for each order doubles the work of each entry. |
| How does the window end? | By the sum of the ticks' elapsed time, once the archive has the order. | Destructive time can be confirmed ahead by an operator. |
| How is an erased name forgotten? | The leader has the state replace it by an HMAC, and every reader of a delete can match by that. A restore still prefers the values from the archive or the receipt, since level 6 and other programs know no hashes. | To drop the values would let a copy from an old backup bring the rows back. To fetch them from the receipts costs an adoption one request for each delete. The key is in the state, since adoptions need it, so the hash hides a name only from those who cannot guess it. |
| What does an undo do that would itself destroy rows? | That of a new rollup is refused, and names the drop. That of a longer retention only veils. | A warning was tried first, and left a mistyped index able to destroy a year of windows. To turn the undo into a hidden drop would need the undo of an undo. |

## Wrong guesses

- **A dropped rollup's files need no protection, since nothing lands there.** Configuration management sets the rollup again within minutes, and its first landing would replace years of windows with nothing. That gave the shields, which then also made the undo of a reopen exact.
- **A later delete may simply stand in the way of undoing the drop of a rollup.** With daily erasures no such drop could then be undone, and no erasure could finish for three days. The delete now reaches the dropped rollup.
- **A pause can leave a veil in place.** The model of points found a rollup that made a veiled window again under a paused retention, hid the new rows, and called the window whole. A pause now lifts the veil.

## What it costs

- The model had to learn that a rollup may lack points, though not where it claims to be whole, between an undo and its next landing. The replay had gone back to the old files.
- The replay could undo more orders whose successors built on them, such as the first of two changes of one retention. Those are now refused until both are named.
- A merge cannot join rows from before and after a delete that would match both. Telling them apart would need an index in each row.

## 100,000 hidden deletes

With 10,000 on its table a query took up to 100 times as long. Each listing gave each file its own list, which the engine hashed for its cache and indexed by tag, for every query anew.
Each landing also encoded the table's deletes twice for the readers, and copied the list of all open erasures.

| Option | Verdict |
|---|---|
| Remember each file's exact list | Files that were written between deletes each have another. A thousand would take 500 MB. |
| An interval tree in the state | It finds a file's deletes quickly, but one of all time is in every list, and the engine would still index each. |
| A new field in place of `PendingDeletes` | A reader that overlooks it shows deleted rows. |
| **A tail of one shared list, on request** | Chosen. A reader that ignores the sharing is only slow. The engine's digest goes by the deletes that overlap the file, or every new delete would empty the cache. |

A first draft gave every listing the shared tail. That would have made `File.Hides` of an embedded database thousands of times slower under deletes of an hour each.

`BenchmarkAQueryAmongHiddenDeletes` in `internal/lab/history`, in ms, on four cores of a crowded machine. The two builds ran at different times, so compare within a row.

| Query | Build | No deletes | Of all time | Of an hour each | Half and half |
|---|---|---|---|---|---|
| A refresh | Before | 1.5 | 173 | 9.9 | 116 |
| | After | 0.51 | 0.67 | 0.58 | 0.73 |
| One turbine | Before | 2.8 | 263 | 18 | 130 |
| | After | 1.8 | 2.2 | 1.9 | 2.1 |
| A scan | Before | 66 | 367 | 87 | 158 |
| | After | 33 | 31 | 37 | 35 |

In `BenchmarkHiddenDeletes` of `state/tables`, a tick, a rollup's landing and the choice of a merge take no longer with 100,000 than with none, a reader's patch included. A delete and its undo take 3 ms.
Before, that benchmark had not saved its deletes after several minutes.

## What is left

- **A hidden delete takes 2.2 KB on every node,** so 100,000 take 220 MB. A full writer refuses more, and nothing protects a smaller reader. To store the erasures encoded would save about a third, by our estimate.
- **An exact list still costs its length.** To list an old file with 5,000 deletes takes 2 ms. The API, a fold of old files and the note of a rewrite's outputs pay that.
- **A delete's receipt in the bucket keeps its tag values,** and so does the report of a restore that repeats it. Both are written once and mirrored once, so to replace them needs a job of its own.
