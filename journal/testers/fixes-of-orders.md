# Orders, undo, patterns and "erased": a test of the fixes

The tester is a model. It ran d052491f and the release ad291e16 as real processes.

## Finds

Each repeated, and passes with its trigger left out. Finds 1, 3 and 4 ran with windows of 20 to 90 s in place of 72 h.

| | Script | What happens | Origin |
|---|---|---|---|
| 1 | `undo-of-a-drop-under-a-new-retention-destroys-rows` | The name got a retention after its drop. The undo gives no warning, and 1,000 rows are destroyed seconds later. | Old |
| 2 | `corrected-window-makes-a-drop-final` | To correct the window of a rollup that was set again is silently final, and blocks the drop's undo for good. | Old |
| 3 | `undo-of-a-cleared-exemption-loses-rows` | A table that began while an exempting pattern was cleared keeps the short retention after the undo. It is not named, and loses its rows. | Old |
| 4 | `outage-ends-the-window-of-a-patterns-table` | An outage counts against a pattern's table, but not against the order. The undo succeeds, with 0 of 100 rows. | Gap in 3cc4bc63 |
| 5 | `erased-rows-stay-in-an-originals-old-version` | A delete is `erased` while the null version of an adopted original holds its rows. | Old |

## What held

- **`undo-walk`** mixes drops, deletes, erasures, retentions, rollups, forgotten details, reopens and late points under the default window. Then it undoes all that it can. Each sum names its points. In 1,760 families of tables and 6,129 undos, no row was lost and no erased one returned. 720 families crossed `upgrade finish` with orders open, and the rest a crash. 66 ended with a blocked order, and were checked only for erased rows. **The walk finds no wrong row on the release either** (200 families), so it guards against regressions and does not prove the fixes.
- **Policy files:** 40 chains of 5 random files of patterns. Each printed undo gave back the earlier policies, no refused file left a part, and a crash changed nothing.
- **Safe-to-stop:** two writers that were denied uploads stayed named and unready for 75 s without points, and the third was refused. The release allowed it.
- The lead of a full writer, receipts and reports were only read.

## The model and changed tests

The model accepts no new loss of rows, but three changes are looser or follow the product:

- `MayVeil` takes the product's own `HidesUntil`, and one such table allows veils in all. Nothing demands that a pattern's table gets its rows back, so it cannot see finds 3 and 4.
- `MayUndoDrop` excuses any refusal that the state before the drop could have given, even once the table has its own longer retention or the drop is blocked. The product is stricter.
- `StartOf` mirrors the new, documented rule.

`noteFinal` still takes the cluster's word for what is final, against point 2 of issue 78.

The other changed tests that I read are as strict. `TestOnlyItsTagsShow…` flips towards refusing. The test of a table that begins during an apply now only counts the calls to a stub.

## Leads

- Safe-to-stop says yes if the denied writers have never been sent a point. The release does too.
- A cleared rollup that a file sets again keeps its old details, so a second apply is not empty.
- `lastWholeKey` may skip a key's old version if a page holds only delete markers.
- A delete that is undone after its name was erased may keep the name in its receipt.
