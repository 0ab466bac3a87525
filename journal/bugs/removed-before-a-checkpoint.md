# A delete was called removed before any checkpoint had it

Known from [the design of the restore](../restore.md), which named it as a limit.

**How it showed.** `delete --wait` returned `removed`. If every disk was lost in the next 3 s, or while checkpoints failed, the restore brought the rows back.

**Cause.** The state of a delete looked only at the live files.

**Fix.** A delete stays `pending` until a checkpoint at or after its index has landed. A delete's receipt usually tells a restore sooner, but the bucket may be down when that is written.

**Cost.** `delete --wait` takes up to 3 s longer.

**Test.** `TestADeleteThatIsCalledRemovedIsInACheckpoint`.
