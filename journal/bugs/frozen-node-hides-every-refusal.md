# A frozen first node hid every refusal

Found by a tester (a model) of the Go client. Release 13e2537 has it too.

**How it showed.** While the client's first node was frozen, a conflict came back as an unknown outcome, and so did every repeat. An invalid query said only that a ping was not answered.

**Cause.** The first "unknown" is right for a change, since the frozen node holds a copy. But only a success moved the preferred node, so each repeat made a new doubt. Reads shared the rule, though they leave nothing in doubt. `api.ErrorOf` unwrapped the error to the doubt, and dropped the refusal's text.

**Fix.** A definite refusal moves the preferred node too, and is the answer of a read. The error of a change keeps its text.

**Tests.** `TestARepeatLearnsTheRefusalThatAFailingNodeHid`, `TestAFailingNodeHidesNoRefusalOfARead`.
