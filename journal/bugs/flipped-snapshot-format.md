# One flipped bit in a snapshot's format needed an operator

**Found** by the simulator, which then replaced the directory itself, and admitted in the manual. The writer exited at every start.

**Cause.** The manifest's checksum leaves out its header, and an unknown format was taken for a newer build's work, which must not be set aside.

**Fix.** The checksummed body holds the level, and a newer build writes a newer format only for a newer level. An unknown format over a known level is therefore damage, on a
disk and in a checkpoint. The simulator no longer excuses such an exit.

**Again.** Lasting seed 942,000,904 at c70d976 flipped a bit of the format, and later one of the body. With no level to go by, that was still taken for a newer format. A body that fails its checksum is now damage in any
format, so later builds must keep the header's layout.

**Test.** `TestAFlippedFormatIsToldFromANewerOne`.
