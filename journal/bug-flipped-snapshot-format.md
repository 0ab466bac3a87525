# One flipped bit in a snapshot's format needed an operator

**Found** by the simulator, which then replaced the directory itself, and admitted in the manual. The writer exited at every start.

**Cause.** The manifest's checksum leaves out its header, and an unknown format was taken for a newer build's work, which must not be set aside.

**Fix.** The checksummed body holds the level, and a newer build writes a newer format only for a newer level. An unknown format over a known level is therefore damage, on a
disk and in a checkpoint. The simulator no longer excuses such an exit.

**Test.** `TestAFlippedFormatIsToldFromANewerOne`.
