# A delete said "erased" while an upload with its rows could still land

**Found** by reading [the design for late uploads](../late-uploads.md) against the word's promise.

**How it showed.** On a store whose signatures never expire, a write's upload that was held up landed after `erased`. So did that of a mirror which was paused between its read and its write.

**Cause.** `erased` rests on the grace outlasting every signature. A node only warned of a store on which that is false, and a mirror signed its write whenever it woke.

**Fix.** Before a node first says `erased`, it sends the store one read with an expired signature. If that is accepted, deletes stay `removed` and say why. A read needs no right and no record in the log, so readers and level 7 have it too.
A mirror whose read took over 5 s looks for the object again, and signs the write for that moment.

**What lost.** To refuse such a store would stop clusters that work. To wait only for the uploads that got no answer needs a word from each writer that has died.

**Cost.** On such a store no delete is ever called erased. Elsewhere it is one request for each run of a node.

**Left.** A second mirror that is almost a grace behind can read an object just before it is deleted, and its upload can be held up while the first one sweeps.

**Test.** `TestAStoreThatTakesAnUploadAfterTheGraceIsKnown`, `TestNoDeleteIsErasedOnAStoreWhoseSignaturesLast`, `TestAMirrorThatWasHeldUpStoresNoObjectThatHasSinceBeenDeleted`.
