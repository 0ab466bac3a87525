# Remembering ids

A retry must get its first answer, and a key must never be used twice. Both rest on remembering every id newer than the horizon:
at 10,000 changes/s for 15 minutes, 18 million ids on every writer. Learners came to do without them: see
[apply-speed.md](apply-speed.md).

## Refusals are remembered too

The design remembers what was saved. That is not enough. Consensus re-sends a command when the lead changes, so two copies can
be in the log. The first removes a file that is not live yet and is refused, and the client hears "certainly not applied".
Someone adds the file, and the second copy applies. So the first answer to an id is final, whatever it is (`TestRefusalIsFinal`).

- A client that is refused at apply needs a new id. So consensus holds changes back until the cluster has formed, and its own
  refusals, such as no majority, never reach the log.
- An id just over 5 minutes ahead is refused and would be valid a moment later, so that refusal is remembered as well. One from
  the year 3000 would then stay for good. Beyond 24 hours ahead the refusal is not kept: a copy would have to be in flight
  while the cluster's clock moved by a day.
- An id behind the horizon is not refused, since an earlier copy may have been saved. The answer is "outcome no longer known".
- The horizon never moves back. Otherwise a leader started with a longer `--id-horizon` would accept ids that had been forgotten.

A body is compared by its 64-bit hash.

## Where they are kept

Only the last of these was built.

| Way | Why not |
|---|---|
| A Go map for each second of ids | No views, so a snapshot needs a second copy; rebuilt on every load. |
| An append-only log with a hash index | Ids that share one timestamp make one table grow, with a pause. |
| Sealed sorted segments, skipped by their range of times | One client with a slow clock widens every segment, and each lookup then searches thousands. |
| The catalog's own packed map, by id | Chosen. |

Ids sort by time, so new ones land in the last few blocks, old ones leave a block at a time, and snapshots are incremental
with no further code. `BenchmarkForget`: a one-file change takes 57 bytes for its two ids, and when two million ids pass the horizon
at once the slowest tick takes 8 ms, because one tick drops at most 3,000 blocks.

That is 15 MB at 300 changes/s, 510 MB at 10,000, and 5 GB at 100,000, for which the horizon must be shortened. It grows while
destructive time lags, as after an outage, until that has caught up or an operator confirms the clock.

## After an outage

Once every writer's machine has been down, destructive time trails the wall clock by the gap until an operator confirms the clock. Writers and readers both forgot ids by that time.

A reader keeps ids only so that a restore from its backup applies nothing twice. Its floor now follows the wall clock, so it keeps no ordinary id whatever the lag. That had two traps.

- If the clocks were wrong, the floor is in the future, and a restore would refuse every id before it. So a restore takes those ids back from the writers' latest state. If the reader's state is the newest that there is, the restore says what will be refused.
- The sweep's landing asks whether an id ahead of destructive time was spent. A learner that had dropped it would have refused an entry that the writers had applied. It now takes their word.

We looked for the same fix for writers, and [the proof](no-fix.md#ids-after-a-gap-that-nobody-lived-through) still holds. A reader may forget because a writer remembers, and nobody remembers for a writer.
To forget by the wall clock would trade memory, which `status` names and one command frees, for refusals that nothing could end.
