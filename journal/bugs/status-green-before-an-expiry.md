# `status` was green just before readers and the operator were locked out

**Found** by a tester (a model): in `renewal-leaves-status-green-before-readers-expire`, it asked only for the writers' renewal, 42 s before all other certificates ended.

**Cause.** A node reported its own certificate and the tokens that it was shown, and no other certificate.

**Fix.** It also notes a client's certificate at the handshake, and a learner's for as long as its link is open. A learner follows one writer, so `status` asks the others too. A link would show its old certificate until that ended, so a learner now dials again once its own is renewed. Writers do not, since that could move the lead.

**What is left.** A learner's trouble with its own files shows only in its own status and in the alert. So does the status page show only what its node has seen.

**Cost.** Under TLS, `status` calls each writer, and waits up to a second for a silent one.

**Tests.** `TestStatusWarnsUntilEveryCertificateInUseIsRenewed`.
