# Nodes stayed with a gateway that answered only 503

**Found** by a tester (a model): `sick-gateway-keeps-its-connections`.

**How it showed.** New connections went to a sound gateway, but writers went on calling the sick one.

**Cause.** A connection that answers is healthy to `net/http`, and a call each second kept it from idling.

**Fix.** After any 5xx the store takes a new pool of connections, at most once in 4 s. To close just that connection was weighed. After a reply with no body it is back in the pool already, and may carry another write.

**Cost.** While a store answers some requests with 5xx, as when it throttles, each connection is made anew every 4 s.

**Test.** `TestAConnectionToASickGatewayIsGivenUp`.
