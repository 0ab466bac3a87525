# An audit passed a held object that was cut short

**Found** by a model, which listed it as a known issue.

**How it showed.** An object that only a backup needed had lost its end, and the audit found nothing wrong.

**Cause.** A tombstone has no size.

**Fix.** From level 6, the tombstone of a file that a hold keeps has its size, and the audit compares that with the listing.

**Left open.** Older tombstones have none. Nor do those made in the moment between a backup's state and its hold, or by the sweep after a restore that went back.

**Cost.** About 6 bytes for each held object.

**Tests.** `TestAnInventoryNamesAHeldObjectThatIsCutShort`. Its form for level 5 is expected to fail.
