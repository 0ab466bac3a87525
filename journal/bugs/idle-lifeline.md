# A proxy's idle timeout passed for a leader's death

**Found** at e50b777 by a tester (a model). Behind an idle timeout, 3 of 7 runs lost a term.

**Cause.** Nothing was ever sent on a lifeline, and its end closes the route beside it.

**Fix.** The receiver sends a byte each second, and the thread that holds the socket throws those away. The other direction would need both ends to agree, since an
earlier release takes a second byte for the end, and that thread cannot speak TLS.

**Cost.** A packet a second on each lifeline. An earlier release reads none, so after some hours its lifeline is full, and idle as before.

**Test.** `TestOnlyTheEndOfAHeldLifelineClosesItsRoute` now waits for a beat.
