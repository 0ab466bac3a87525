# The fence

The starting rule was intend, gate, act, land, with seals at a takeover. This entry records where the code departs from
that rule or fills a hole in it. Unless a number is given, an option was argued and not built.

**Executors return bytes.** The first idea was to hand an executor a writer limited to its reserved keys. Then "it writes
only through the fence" depends on a handle being closed in time, and the executor cannot start before the gate. An
executor that only reads has neither problem, and its reads overlap the gate. The cost is that an output must fit in memory.

**One swap for many jobs.** Whoever holds the head's turn names the term's latest intent, which gates everyone who waits.
With a 70 ms bucket, `TestOneSwapGatesManyJobs` lands 150 jobs of 50 tables in at most 5 swaps.

**A rollback cannot be seen from the index.** "The head names an index beyond my log" fails at once: clock ticks carry a
restored log past any index in a minute. Term and index together fail too, as a restored cluster reaches the same terms.
So each term draws a nonce, the state keeps the last intent of each of the last 256 terms, and the head must name one of
them. `TestARolledBackClusterHalts` restores into a lower, an equal and a higher term.

A higher term in the head is ambiguous: this leader is deposed, or the whole cluster is rolled back. No extra check is
needed. The leader proposes the halt in its own term. A real successor was elected before it wrote that head, so the
proposal commits only if there is none.

**412 after an unknown outcome.** Only one job ever writes content at a reserved key, so one byte of a ranged read tells an
own earlier attempt from a seal. That saves computing the rollup again.

**When may a seal go?** Strictly never: no bound holds for a paused process. But keeping seals in the state grows without
bound, and keeping them in the bucket does too, by a few empty objects for each change of leader. What a seal protects is
narrow. Once its job is closed and its id spent, a late write can only make an orphan; the seal makes the bucket *say* no.
So a seal has no state at all: the sweep knows it by its size of zero and its age by its id, and spares it for 30 days.
The same limit shows in one more case, which the Spin model found: if the old upload had landed, the key holds content and
not a seal. The sweep removes it as an orphan, and a duplicate of that upload then gets 200. Overwriting the content with
a seal would close that, but a job whose landing is in doubt might be live, so it is left.

**The sweep's proof is made by the leader.** The rule was that apply checks an orphan is not live. The catalog has no index
by key, and one would add to every file on every replica. But a key that is unknown *and* past the horizon *and*
unreserved in one view can never be live afterwards, so the leader checks that in a view, off the apply path, with 4 bytes
a file. Apply checks only form, horizon and reservation. That is one layer of defence fewer than was designed.
Two guards were added: objects older than the cluster, and folders that hold another cluster's `_keelson/`, are not ours.

**An open delete batch is closed, not finished.** Its tombstones leave the queue only when a collection lands, so the next
one deletes the same keys. Finishing it first would put a batch delete in front of every takeover.

## What went wrong

- `Lead` looped until a wait failed, and that wait succeeded without looking at its context. A former leader spun for ever.
  It was on the main branch for some minutes before the first test ran. In fake time it showed as a hang.
- A deposed leader applies its successor's entries a moment before its context ends. It took the successor's open job for a
  stray and sealed its key. Nothing was lost, as the job failed and ran again, but an old term had written. A test that
  demanded *no* upload by the old leader caught it on one run in a few. Settling now stops when the log leaves the term.
- Any node could end a leader's job, since compactors share the command. Found in review; apply now refuses it.

## Planted bugs

Twelve were planted, one at a time, and the tests of `jobs` and `maintenance` caught each: no seal; no term check at
landing; the head unchecked; no rollback check; a rewrite that ignores a later delete, or a later expiry; a changed window
marked clean; a revision that keeps old rows; a sweep that ignores the catalog, or takes seals; no grace; no freezing.
The missing term check is caught only at the state machine. In the scenarios a successor closes the job first.
