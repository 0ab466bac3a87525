# A late point in a quiet window stops `wholeUntil`

**Open.** A tester, which is a model, found it. It came with [level 4's rule](wholeness.md): the third release passes.

Raw points and hours are kept for good, and the minutes of two busy hours expire. A late point then comes for an empty hour between them.
The hour counts it and lacks nothing, yet `wholeUntil` stops there. No count is wrong.

`shed` records a loss from the first expired row to the last, so the empty minutes count as lost. The late point wins back only its own minute,
and when the hour lands, `judge` finds the other 59 lacking. By reading, a raw table's losses are joined in the same way.

`TestALatePointInAQuietWindowLeavesItWhole` shows it, and is expected to fail.
