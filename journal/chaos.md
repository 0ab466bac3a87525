# Checking the promises on real processes

The simulator runs the decisions. It does not run the wiring, the files, the sockets or the engine. So `keelson chaos`
treats a node as a black box.

## Faults from outside

**Disks.** The candidates were FUSE, a loop device, and a seccomp filter. Only the filter was built. It needs no privileges, no
mount and no helper program: one locked thread takes the filter and starts the node, and the kernel then asks the harness about
each `fsync`. The same notifications give power loss. The harness keeps each file's size at its last sync, and the bytes that
each `pwrite` replaced, and puts them back after the kill. It cannot undo a rename.

**Links.** A proxy that accepts and then closes would hide a crash, which peers learn of from a refused connection. So a node's
front listens only while the node does. Opening it eagerly failed three tests with "address in use"; the likely cause is a
child, forked at that moment, that still held the socket with which the port had been probed.

## The one excuse for a majority

A bare majority that cannot use the bucket has nowhere to leave evidence against an old disk, and may refuse changes. The checker could
have worked that out from overlapping faults, but a slow recovery would then have widened the excuse unseen. So one episode declares it,
from just before the bucket fails until just after it returns, and only with an odd number of writers. Meanwhile each change must be
saved, or refused within 2 s. The random lanes never get there: a fault of one writer's bucket uses up one of the writers that can be spared.

## Making answers checkable

This was the first checker. [The promise check](promise-check.md) tells how it was merged with that of `verify`.

- Every change adds a file with a new id, and removes only files that were listed. The listings then tell whether a change in
  doubt was applied, so the checker knows the exact catalog at every index.
- Every point has its own millisecond. A query at that resolution shows each point alone, and each is judged as a register
  that writes, deletes and expiry set. Bounds on sums would let a lost point hide behind a doubled one.
- Porcupine's memory grows with the square of a history, so it gets 2,000 operations at a time.
- A leader is judged by saves, not by what the status claims. One fault in twelve lasts 12 s, or healing would hide a miss.

## Bugs planted in the real binary

| Plant | Test | Caught by |
|---|---|---|
| Acknowledge before the sync | power loss on all | 52 answers that did not match their index, and 7 other checks |
| Skip the seal | stale leader | 200 to an old term's upload |
| Staleness labeled at 90% | a reader cut off | 12 labels, 10 points |
| An old disk votes | lost disk in a bare majority | 174 answers that did not match their index, and 5 other checks |
| The leader confirms no read | old heartbeat replies | **Missed at first.** Then porcupine, and 18 labels |

The miss: a thawed leader found the new term waiting in its sockets, and stepped down before it served a read. The test now cuts
it off first. The two plants that lost data did not trip the check for lost data, because the run gave up on maintenance before
its closing reads. It now reads first.

## Bugs found

| Bug | Seen as | Fix |
|---|---|---|
| The maintenance of a term never returned when the term ended. | Rollups stopped for good, with no error, once a former leader led again. SIGTERM hung. | The loop ends with its context. Another test found this in the same minutes. |
| `identity.json` had no checksum. | One flipped bit stopped a node for good: "has format 3", "belongs to write?-4". | It is checksummed, and a damaged one is set aside. |
| A replacement writer was ready while the configuration was still joint with its dead self. | Wipe one of three, wait for `/readyz`, kill another: nothing saved for 90 s. A rollout does just that. | Ready only once the joint configuration is left. |
| A voter whose sync had hung for 90 s raised no alarm. | No problem in the status, and the others were "safe to stop". | `writer_stalled`. |
| A learner paired the newest term with the previous leader's name. | Two leaders for one term in `GetStatus`, just after elections. | It names a leader only from news of that term. |
| A starved leader was unseated and then elected itself. | Three terms for one episode. A follower gave its pre-vote, heard the leader again, and dropped the real vote. | It honours that vote, and an unseated leader stands last. |
| A restarted compactor settled its claims from a checkpoint. | Empty objects came back under collected keys. Its really open claims waited out their lease. | It catches up first. |
| A wiped writer took ingest before it had a catalog, and so knew no cutoff and no window. | Once in 15,000 faults, a rollup lacked ten saved points. They had expired, shared a file with fresh ones, and went into a frozen window. | A writer that cannot vouch for the policies answers 503. |

One more came from reading: a restarted writer that was cleared but had not caught up vouched for another, so two old disks of
five could lose a change. The model of clearing found the same.

Not fixed: a follower that has just been cut off has synced nothing, so its disk looks healthy. On a machine with six runnable
threads to a core, a leader with one slow write handed over to it. No promise is broken, but the test of one bad link counts that
election.

## Mistakes in the tests

Each was corrected after it failed, and the correction was reviewed apart from its author.

- A paged listing was judged by its last page's label, to which `maxStaleness` does not apply.
- The count of leaders after a fault could include the one from before it.
- The directory from another cluster also had another name, and was refused for that.
- The tests that count elections took the machine's disk to be healthy. Their syncs no longer reach it. The first correction did
  that for every test, and the review sent it back.

## The last count

Commit `07ddd21`, `keelson chaos --duration 3m`, seeds 1 to 10 with 3, 3, 5, 5, 5, 5, 7, 4, 5 and 5 writers, on a shared 32-core
machine. No promise was broken.

| | |
|---|---|
| Faults | 1,440, besides 126 requests to transfer and 114 visiting readers |
| Terms | 447 |
| Commits saved, refused, unknown | 138,136, 70,335, 8,569 |
| Listings, queries, watch events | 313,929, 8,966, 320,570 |
| Writes in line protocol saved | 20,663 |
| Rollups, retentions, deletes landed | 7,955, 1,657, 1,711 |
| Worst gap in saves, and in maintenance | 3.3 s, 3.4 s |

Up to `cf5f0fd` there were 139 runs with 18,812 faults, and 29 of them failed for the bugs and mistakes above. The load is light, about
110 changes a second, so this says little of faults at full ingest. The rarest bug took 15,000 faults to show; rarer ones may remain.

## A claim that got no answer

A stall of the machine's disk, of about 4 s, met the fault tests at `dca7bda`. Three clusters then kept a delete pending for over a minute, with no problem named.
Each status showed a compaction still open, and each compactor's stack showed no task for it. A compactor gave up its stray claims only when it started. If
the opening or the end of a claim got no answer, the claim stood for its lease of 2 minutes, and so did every delete on its files. The logs do not show which of the two it was.

The first guess was a lost wake-up in the planner, which was new. The planner was right to wait. The compactor now looks for claims of its own that no task has
at every look, with the code that the leader uses for its strays. A shorter lease was not tried: it would also cut off long merges.
