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

## What stays weak

Any node takes a change and passes it on, and the leader trusts the node's word on who asked. So whoever holds a reader's
key can send a delete over a peer link, although they can never vote or lead. Closing that needs the caller's proof to travel
with the change, which a token can and a TLS client certificate cannot, or readers that take no changes.
