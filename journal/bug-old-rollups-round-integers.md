# Windows from below level 3 round integers, and pass strings off as numbers

**Open in part.** Found by a reader of the file format (a model).

**Cause.** Those levels store a count, and a sum, minimum and maximum as doubles.

**Fixed.** A field that had only strings has a count and no bounds, so a query now gives that count as `strings`. It used to answer with a mean of zero.

**Not fixed.** A rounded integer, and strings among numbers, leave [the same bytes](no-fix.md#what-an-old-level-did-not-record) as floats would.

| Tried | Why it fails |
|---|---|
| The raise makes every old window again whose raw rows last | Built, and refused by the model: level 2 allowed a delete on a rollup above its raw rows, and those rows came back. The orders that would tell may be forgotten. It also reads all raw data again. |
| Refuse every old value of 2^53 or more (argued) | That refuses right floats, in the only record of them. A merge does not keep which level made a row. |
| Stop `wholeUntil` there (argued) | The window does count every point, and the digits would be as wrong. |

**Tests.** `TestARollupFromBelowLevel3DoesNotPassOffStringsAsZeros`. `TestARollupFromBelowLevel3DoesNotPassOffARoundedInteger` is expected to fail.
