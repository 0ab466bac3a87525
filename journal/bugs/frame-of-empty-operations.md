# A reader's frame could take gigabytes of a writer

**Found** by a tester (a model), by reading. A frame of 32 MiB holds 16 million empty operations, each about a hundred bytes once decoded, and each then answered.

**Cause.** A feed took any kind of frame at any size, and decoded it before anything looked at it.

**Fix.** From a reader or compactor a writer takes only the four kinds that one sends, at their real sizes, with at most 64 fields. It checks that before it decodes.
Every release sends one operation to a frame. The long frames that are arriving from one role share 128 MiB, and past that the feed is closed.

**Tests.** `TestALearnersFrameIsCheckedBeforeItIsDecoded`, `TestTheLongFramesOfLearnersShareTheirRoom`.
