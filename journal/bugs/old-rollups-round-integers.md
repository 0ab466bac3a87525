# Windows from below level 3 round integers, and pass strings off as numbers

**Open in part.** Found by a reader of the file format (a model).

**Cause.** Those levels store a count, and a sum, minimum and maximum as doubles.

**Fixed.** A field that had only strings has a count and no bounds, so a query gives that count as `strings`. It used to answer with a mean of zero.

A rounded integer leaves [the same bytes](../no-fix.md#what-an-old-level-did-not-record) as a float, so its digits cannot be had back. But it need not be passed off. The raise to level 4 records its time, if the cluster
has been below level 3. A row is refused as `inexact` if it counts an earlier window, has numbers that are not known for integers, and would have lost digits if they were. `rounded` gives it as doubles.

**The wrong guess** was that this needs the level which made each row, which merges and higher tiers do not keep. They all keep its time.

**Cost.** Level 4. Right floats of 2^53 to 2^64 from before the finish need `rounded` too, as do sums of whole floats that get so far. That holds also for a cluster that was restored at level 3, which forgets where it began.

**A second fix.** Strings among numbers are in the count and not in the bounds. So `229`, `231` and `"error"` gave a mean of 153 beside a minimum of 229. No numbers can do that, so such a row is
refused in the same way, and no right one is. What is still passed off is off by less than the spread of its values.

**Not fixed.** Strings that leave the mean within the bounds leave the same bytes as some numbers would.

| Tried | Why it fails |
|---|---|
| The raise makes every old window again whose raw rows last | Built, and refused by the model: level 2 allowed a delete on a rollup above its raw rows, and those rows came back. The orders that would tell may be forgotten. It also reads all raw data again. |
| Refuse every old window that may hide a string (argued) | That is nearly each one with three points or more. |
| Stop `wholeUntil` there (argued) | The window does count every point. |

**Tests.** `TestARollupFromBelowLevel3DoesNotPassOffStringsAsZeros`, `TestARollupFromBelowLevel3DoesNotPassOffARoundedInteger`, `TestOnlyWhatAnOldWindowMayHaveRoundedIsRefused`, `TestAnOldWindowWhoseStringsPullItsMeanOutOfItsBoundsIsRefused` and
`TestTheFinishRecordsThatOldWindowsMayBeRounded`. No file tells such a string from a zero, so the row says `stringsUnknown`: `TestARollupFromBelowLevel3SaysThatItsStringsAreUnknown`.
