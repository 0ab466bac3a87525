# A mirror on a narrow link copied nothing

**Found** by a tester (a model): `mirror-on-a-narrow-link-copies-nothing`.

**How it showed.** After 150 s none of 8 objects was copied, and the link had carried 87 MB for 32.

**Cause.** Up to 768 MiB began at once, and each upload was cut after a fixed time, so all failed together.

**Fix.** A mirror's call ends only once its bytes have stopped. The room for copies begins at 32 MiB, grows while they end within 5 s, and shrinks when they do not. A fixed 5 s would have starved a store that is slow whatever it is sent, so the bound rises to twice what a copy takes in the least room. The case now takes 56 s for the link's 55, and carries each byte once.

**Cost.** A first copy takes three more round trips to fill a wide link.

**Test.** `TestANarrowLinkCarriesEachObjectAboutOnce`, `TestAStoreThatIsSlowWhateverItIsSentStillGetsManyCopiesAtOnce` and `TestACallWhoseBytesHaveStoppedEnds`.
