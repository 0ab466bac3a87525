# Fields that need no level

**Problem.** Segments gained the time at which each entry was saved, with no gate, though their format is frozen at level 5. Was that a change of format, and are there others?

A change needs a gate if an older build would misread its bytes, or reach another state from the same log. A model read the differences from 13e2537 in the protobuf files, the JSON records and the storage packages.

| What this build adds below level 6 | Why the release is not misled |
|---|---|
| `saved` in a segment's entries | It is an unknown protobuf field. The checksum is of the stored bytes, no build encodes a segment that it has read, and no replay reads the field. A writer that loses the race for a key takes the winner's bytes. |
| A checksum at the end of an order's copy | It is an unknown protobuf field. |
| The copy of an order before its segment is trimmed | The release merges orders by index and time, and its trim passes over a copy that exists. |
| `countsOn` and `segment` in a witness; `epoch` in `boot.json`; `archives` in an errand; several fields and a checksum in a report | They are unknown JSON fields. This build takes the absence of each for "unknown". |
| `first` and `former_ids` in a pulse; `revoked` in a keepalive; `takes_chunks` | They are unknown protobuf fields. Chunks go only to a learner that asks for them. |
| `_keelson/copies/` and `_keelson/seals/` | The release deletes no key there that lacks the form of its own. It does not follow a note, so it cannot read a moved original, as it never could. |

The log's closing mark and the new fields of the state are gated to level 6. The reading missed two twins that a tester then found, in [a restore to level 4](bugs/way-back-to-level-4-after-an-adoption.md) and in [adoption](bugs/mixed-codecs-adopted-before-the-finish.md).

| Option | Verdict |
|---|---|
| Gate `saved` | Under load, every `--to TIME` would be refused until the finish, for no gain in safety. |
| **Keep it, and hold the release to it by a test** | Chosen. |

**Evidence.** `TestEitherBuildUndoesAndRestoresFromAnArchiveOfBoth` runs the released program, and passed with no change to the product. Each build continues the other's chain and undoes a delete that the other archived.
The release restores with an undo from the mixed chain, starts on this build's restore, and goes back across it to a backup. This build refuses a time beside the release's change, and is exact beside its own.
The test does not reach the notes and seals of adoption, or the release's trim. Those rows rest on reading.
