# Is the store fit?

The check at start sent five requests, one at a time. A store that tests a condition and writes 30 ms later passed it. The head then went from term 3 to 2, and three
writers each founded a cluster. MinIO 2025.01 passed too, and creates an object on `If-Match` where there is none.

The check now races two writes on each of six keys. Against a store that writes without a second look, on loopback:

| Time between its check and its write | Refused, of 100 starts |
|---|---|
| Only the reading of the body | 24 |
| 0.1 ms | 93 |
| 1 ms, and 30 ms | 100 |

Holding a body back half sent would widen the first case, but needs a way around `Store`, and catches only stores that check before they read. Every
writer's every start is another try.

It takes 31 ms on the local server, where it syncs every write. On SeaweedFS, whose losers sleep on a lock, three racers on four keys took 3.8 s, and two racers on six take 2.1 s. That is
over the second which a start waits, so there the founder runs it again before it claims the bucket. Fresh keys for each run removed the lock between two probes of one node, and the means to cancel one.

A verdict stops a node, so it rests only on answers that no mix of lost, late and doubled requests can explain; a test runs 500 checks through such a mix.
Listings and deletes give a verdict or nothing. Making them required would have let one denied delete stop every rollup.

Two kinds of store could have been refused, and are made to work. One that wants `Content-MD5` gets it in place of the SDK's CRC32. One that takes a write a second
to a key only failed the old check itself; the gate now waits out that second without counting as behind. A 429 could not be a verdict anyway, since any store may be busy.

**Not foreseen:** the check draws random bytes, which shifted the simulator's dice and turned two scripted tests red. At the last release they fail 10 and 16 times
in 60 when only the seed varies.
