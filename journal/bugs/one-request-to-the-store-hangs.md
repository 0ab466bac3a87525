# One lost request held a query, or failed a write

**Found** at 9824077 and e50b777 by testers (models): `one-request-to-the-store-hangs` and `query-on-one-stalled-read`.

**How it showed.** One hung upload failed a write after 15 s. One hung read held a query for 20 s, and one whose body stalled for 120 s.

**Cause.** Only maintenance sent a slow request again.

**Fix.** Its reads moved to `hedge.Files`, which `keelson.Objects` now uses too, so any embedding database has them. An upload's copy takes the same key,
so it leaves no orphan. If it gets 412, the object is read back and compared.

Copies of an upload share its link, and at the pace of reads they would keep a large one on a narrow link from ever ending. So there are at most two, and the first
comes after a second plus a second for each 4 MiB.

The first version made a fault worse. On a link of 3 MiB/s every read was slow, each got copies, and a query took 21 s and 70 MiB where it had taken 8 s and 26. A read now gets no copy
while its bytes arrive, and that query takes 8 s again.

**Cost.** A query now sends a second request beside each that brings nothing for 150 ms and twice the usual time.

**Tests.** `TestAReadOutlivesALostRequestAndABusyStore`, `TestAnUploadOutlivesALostRequestAndKnowsItsOwnObject`, `TestAReadGetsNoCopyWhileItsBytesArrive`, `TestOneLostRequestHoldsUpNoUploadOrRead`.

Many reads on one link [still got copies](copies-crowd-a-narrow-link.md), until a later fix.
