# A writer answered a learner that used another member's id

**Found** by a model, in code that was never released. Commit f6f12f0f fixed it, and this file was written afterwards from that commit.

**How it showed.** A caller with a reader's credential and another member's id could get one message on its feed before that was closed: the list of revoked credentials. Nothing that it sent was acted on.

**Cause.** The news of revocations was sent in `serveFeed`, ahead of `receiveFeed`, which held the check `OwnsID`.

**Fix.** The check comes first in `serveFeed`. It costs nothing.

**Test.** `TestAReaderCannotSpeakForAnotherMember`. The message races with the close, so the test fails only now and then. With the check put back behind the news, 7 of 120 such callers were answered in 60 runs.
