# A write's deadline

**The problem.** A write reserves its index, and commits only if its client is still there. Behind a proxy that hides the hang-up, a reservation that stalled could come after the client's correction.
The only bound was 15 s, chosen for client libraries that wait 20. Telegraf waits 5. Two tests were expected to fail for it.

**The choice.** Bound the reservation and not the commit. A write that has its index within 4 s is below whatever a stock client does after giving up, however late it lands. So uploads keep their 15 s.

| Option | Why not |
|---|---|
| Lower the 15 s to 4 | A slow upload would fail, although its place was safe. |
| Idempotency keys | Points are idempotent already, and a key stops no write that was never retried. |
| A fixed 4 s | Writers whose reservations always take longer would save nothing. |
| Four times this write's own reservation | The stall would excuse itself. |
| Four times an average | All flushes that wait through one stall report it, so it would look usual. The shorter of the last two reservations that did not overlap counts a stall once. |
| Count from the request's first byte | That is when Telegraf's clock starts, but a patient client on a narrow link could then never write. The time that a body takes stays part of "held up on its way". |

**What the first draft missed.**

- The cluster's clock stands still while there is no leader, which is just when a reservation stalls. The deadline is kept by both clocks.
- A compressed write noted its arrival only after waiting for a core, up to 0.7 s late. It now does so first.
- A reader may try several writers before one asks for the body. That time now counts.
- A reader dates a request by its own copy of the cluster's clock. On links of 1.2 s that lagged by 3.6 s, and five of six writes were refused. The reader now tells its lag, which counts for the deadline and not for the 15 s.
- The headers carry wall time, and the cluster's time is ahead of that after clocks are set back. Compared directly, every write through such a proxy would have been refused.

**The cost.** A stall of over 4 s ends in 503 and a retry. A writer that starts on disks so slow refuses writes until it has seen two reservations.

**What is left.** A client that gives up unseen in under 4 s and states no deadline, and a request that is held up and carries no time. Both are the first of [the assumptions](../docs/promises.md#what-keelson-assumes).
