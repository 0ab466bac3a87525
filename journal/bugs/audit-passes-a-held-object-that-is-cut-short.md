# An audit passed a held object that was cut short

**Found** by a model, which listed it as a known issue.

**How it showed.** An object that only a backup needed had lost its end, and the audit found nothing wrong.

**Cause.** A tombstone has no size.

**Fix.** From level 6, the tombstone of a file that a hold keeps has its size, and the audit compares that with the listing.

**The second fix.** Older tombstones have none. Nor do those made in the moment between a backup's state and its hold, or by the sweep after a restore that went back.
For those, the audit reads the last four bytes, and names an object that begins as a Parquet file and does not end as one. Of another format it can tell nothing.

**Cost.** About 6 bytes for each held object, and one read for each that has no size.

**Tests.** `TestAnInventoryNamesAHeldObjectThatIsCutShort`, and its form for level 5.
