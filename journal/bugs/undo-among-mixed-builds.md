# An undo among mixed builds leaves out writes that were in flight

**Found** by a tester (a model).

**How it shows.** With writers of release `13e2537` in the cluster, points of a confirmed write are missing after the undo of the delete that overtook it. The undo names the write. With slow uploads on an old writer, one run lost 6 points, none of them sent to the new writer. With them on the new writer, five runs lost none.

**Cause.** That is [the release's own bug](undo-leaves-out-a-confirmed-write.md), in its writer: it confirms the write with no entry that names the refused change.

**Why no exact fix is possible.** Take a write all of whose rows the delete matches. The log has two refusals of its change, and nothing more. In one history the old writer then answers 204, and the undo must bring the rows back. In another it fails to learn whether the delete stands, or a new writer at level 5 has the write, and the client is told that nothing was saved. The undo must then not save it. The logs and the buckets are the same.

| Considered | Why it fails |
|---|---|
| Apply every refused change | It saves refused writes, and counts rows twice in a format that merges nothing. |
| Match a trimmed change to its refusal | Their entries share no id, key or version. A write that lost every row has no such change. |
| Refuse the undo | That loses every other row of the delete too. |
| Refuse deletes while builds are mixed | An old writer takes them all the same. |

**Test.** `TestAnUndoBringsBackAWriteThatTheLastReleaseConfirmedUnsaved`, which is expected to fail.

**Since.** Levels 4 and 5 are [no longer served](../levels.md#level-7-and-serving-one-old-level), so what is said here of serving them has gone, with its tests. No undo crosses a conversion, which `TestNoUndoCrossesAConversion` shows.
