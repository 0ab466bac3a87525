# On long links a handover was called off after 500 ms

**Found** by a tester (a model), on real processes: `handover-times-out-on-long-links`. No release had it.

**How it showed.** With a round trip of 1 s and some load, `keelson transfer` timed out again and again.

**Cause.** A leader that is stuck gives a lagging successor only 500 ms. That went by one look, and on long links a leader looks stuck whenever its entries are on the wire.

**Fix.** The short wait applies only to a handover for failing links, which has been confirmed.

**Left.** The election can outlast the request's 1.5 s without a leader. Its outcome is then unknown, and the command asks again.

**Test.** `TestAHandoverOnVeryLongLinksIsNotCalledOff`.
