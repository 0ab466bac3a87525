# A reader's address killed each leader

**Found** by a tester (a model): in `reader-with-an-address-that-is-not-utf8`, one byte in a handshake made two of three writers panic.

**Cause.** The address came raw from a header, and only its length was checked. The leader could not encode the roster's command. It is the only text of a peer
that reaches the log without having passed protobuf's own check or the rule for names.

**Fix.** Every handshake, and a node's own configuration, must have a printable UTF-8 address. The roster's rule is unchanged, so old logs still apply.

**Test.** `TestAnAddressThatIsNoTextIsTurnedAway`.
