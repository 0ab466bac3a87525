# Identity

A node must prove its role, a client its rights, and both must work when the cluster has no leader and when 250 readers
start in two minutes at addresses that nobody knew. These choices were argued; apart from the one figure below, the
alternatives were not built or measured.

**The role stands in for the host name.** Autoscaled readers share one certificate, so it cannot name their addresses. Nodes
and the Go client check the chain and the role, and ignore the name. A client's certificate has no role and no server usage,
so it cannot pose as a node. Outside programs still check names, which is what `--host` is for. The cost is that a client
cannot tell one node of its cluster from another.

**Tokens are signed, not stored.** Keeping them in the log would give instant, cluster-wide revocation, but making one would
need a majority, and a cold node could authenticate nobody. A file of hashes would have to reach every node for each new
token. A token that the authority signs needs nothing on the nodes. Checking the signature took 94 µs on a busy machine, so a
node remembers the tokens that passed: 0.4 µs. Only signed tokens are remembered, which bounds the cache, except that Go's
base64 skips line breaks and a Basic password can hold them. One valid token would have had endless spellings; they are refused.

P-256 and not Ed25519, because browsers must open the status page.

**Revocation is a file of names** beside the certificate, since that directory is already distributed and reloaded. A line
that is not a name is an error, and the node says so and keeps the last good list. Skipping the line would leave access in place
without a sound.

**Reloading reads the files at most once a second, when they are used.** There is no watcher to miss the symlink swap of a
Kubernetes secret. Half of an update is a key that does not match, so the old pair stays until the other half arrives. A
certificate for another role is never taken.

**What the first version missed.** It checked a client on every request and a peer at the handshake. But a peer's link is one
request that lasts for months, so a revoked reader would have kept it. Accepted links are now checked every second. Expiry
is left out of that check: a link opened before a renewal would otherwise be cut on the old certificate's last day, on every
node at once.

**Loopback is not private.** A web page can POST to 127.0.0.1, and line protocol needs no special content type. Go's
cross-origin check stops that. It does not stop a page that points its own name at 127.0.0.1, which is then of the same
origin; only the `Host` header gives it away. Both are tested in Chromium, and removing the `Host` check fails the test.

## Why tokens use no library

A token is `keelson1.CLAIMS.SIGNATURE`, with an ASN.1 signature over the first two parts. It is not a JWS: its first part is no JSON header, and
ES256 wants the signature as two fixed-width numbers. So a JWT library cannot check a released token, and those last a year. Issuing JWTs beside them
fails too. `keelson issue` runs with no cluster, so it cannot know the level, and a released node would turn the new token away. Either way the
present 72 lines would stay, with a second format on top. All their cryptography is the standard library's. A token that the first release made is now a test.

## A learner's word

The first release let any node pass on any change, and the leader trusted it on who had asked. The holder of a reader's key could run a reader
that also trusted an authority of their own, and so delete rows, set policies, remove a writer and move the lead. These options were argued, and only the last was built.

| Option | Why not |
|---|---|
| Learners take no changes | Breaks every program that follows "any node will do". |
| The token travels in the feed, beside the command | The writer would have to derive the right from log bytes, and the checks of an ingest commit would run on the learner. |
| The client signs each request with its key | Only our own clients would, and those can as well go to a writer. |
| Answer a certificate with a 307 | gRPC follows none. `curl --fail` without `-L` exits 0 on one, so a script would take its delete for done. |
| **Relay the call with its token; refuse a certificate and name the writers** | |

The feed's rule is then short: reads, and a compactor's own claims. The refusal's reason is `unreachable` and not `denied`, because the
released Go client then tries its next URL.

A learner with a certificate's change does not look at the level. It tries the feed, and the writer decides. A check on the learner would
race with the raise, and fail the requests in between. In one roll of 3 writers, 2 readers and a compactor from the first release, through the finish and
another restart of each writer, none of 2,288 changes sent to a reader failed: 1,977 with a token and no retry, and 311 by the command with a certificate.

**Ids.** A learner chose its own id, and one message under another's id evicted that member. Readers share a certificate, so it cannot tell them apart.
The id is now the hash of the boot number, which a process tells only to writers.

## The ingest right

Each of these was sent with an ingest token to a cluster of the first release.

| Sent | Result then | Now |
|---|---|---|
| A file marked as the engine's: no object, garbage, or a size of 2^64-1 | The table's queries failed, and its rollup for good | Refused |
| A foreign file among the engine's, or in a rollup's target | The table's queries failed | Refused |
| A foreign file in the rollup shard | The same, and the revision of a rollup stayed pending | Refused |
| 30 writes of 900 fresh fields, or tags | The rollup failed for good, at 108,001 and 27,005 columns | Rolled up into a packed file |
| A point in the table `_keelson` | The sweep took `data/` for another cluster's prefix | Swept |
| The key of a live file | Refused: an id is used once | The same |
| Keys with odd or 700-byte segments; times near the ends of time; sums that overflow; fields named like a rollup's columns | No harm | The same |

Looking in the bucket for every file would also stop a foreign file with no object. It would put a request to the bucket in every commit of
every other engine, and stop those commits whenever the bucket is down. So only files that this node will have to read are looked at.

Too many names cannot be refused at the door, since no writer knows what the others have put in a window. Sparse summaries cost an ordinary rollup nothing:
106 to 113 ns a point before, and 105 to 113 after, in three alternating runs of `BenchmarkRollup` on 3 shared cores.

## The roster's places

A reader's key could open feeds under new ids until all 5,000 places were full. Readers share a certificate and choose their names and addresses,
so the one thing that tells two apart is the host that a connection comes from.

| Option | Why not |
|---|---|
| A small cap for each host | A thousand honest readers may come through one proxy, and the benchmark runs them on one machine. |
| A host may take half of what is left | No eviction is needed, but 13 hosts in turn fill the roster, and sixty pods hold the key. |
| A cap in each writer | It multiplies by the writers, and the leader enrols what all of them report. |
| Equal shares, by eviction | Chosen. When all is taken, a newcomer takes the newest place of the role and host that have most. |

One role on one host also stops at 2,000, so that it cannot bloat every snapshot. In the test 15,000 made-up readers come from 1, 3 and 60 hosts, and
an earlier reader on one of them, a later one elsewhere and a compactor on the same host are all members.

## What stays weak

- A compactor's work is to replace files, and nobody checks its output. Its credential can therefore lose rows, of any table.
- Names are not proved. One compactor can take another's name and end its claims.
- A reader's key can make up readers until its host has 2,000, and so keep later readers on that same host, or behind the same proxy, out of the roster. They still serve.
- A node that is shown a token can use it.
- An ingest right can put a foreign file in a table before its first point, or one with no object in another engine's table. It can also fill
  a window with more summaries than one rollup holds.
