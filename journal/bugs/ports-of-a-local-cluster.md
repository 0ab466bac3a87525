# A local cluster could draw ephemeral ports

**Found** by a tester (a model), in [a check of the promises](../promise-check.md).

**How it showed.** `chaos` reported that a node did not recover. An outgoing connection had taken its port while it was down.

**Cause.** Ports were drawn from 10,000 to 32,000, and the host's ephemeral range had been widened into that.

**Fix.** On Linux the range is read, and ports are drawn from outside it. A host that leaves under 500 has no safe port.

**Test.** `TestFreePortsAvoidTheHostsEphemeralRange`.
