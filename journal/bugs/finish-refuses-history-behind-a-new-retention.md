# The finish refuses history behind a new retention

**Found** by the tester (a model) of [the fix for the top tier's sums](top-tier-lands-sums-that-never-landed.md), with the case `finish-refuses-history-behind-a-new-retention`. It came from that fix. Another tester then found `finish-spoils-a-cleared-top-tier` and `finish-passes-over-wrong-top-windows`.

**How it showed.** The raw points had expired, and a retention that could still be undone hid the middle tier. After the finish, InfluxQL refused that time for 0.2 s, and for as long as the upper rollup was paused.
A cleared top tier was never whole again, and was refused once its source had expired. And a tier that was cleared, dropped or in doubt at the finish kept its wrong sums when it came back.

**Cause.** The raise makes the upper windows due, since any of them may be wrong. A query may read neither a due window nor the hidden rows below it.

The state could not tell such a window from one that a delete had made due, so it took a cleared one for having missed a correction. To avoid that, the raise passed over some.

**Fix.** A due stretch can be marked as a precaution, which any real change clears. It is made again like any other. But where it cannot be, or its source is hidden, it answers as it did before the finish, and it freezes with no doubt. So the raise marks every upper window that has rows. It also marks the open drops and reopens, whose undo does the same for the windows that it brings back.

**Cost.** One bit in a stretch. Until it has been made again, a window whose source is hidden can give the old wrong sum, as one whose source has expired does.

**Test.** `TestTheRaiseToEightOutdatesNoWindowBehindANewRetention`, `TestTheRaiseToEightSpoilsNoClearedRollup`, `TestTheRaiseToEightPassesOverNoUpperWindowThatCanComeBack`.
