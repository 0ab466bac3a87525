# A late point in a quiet window stops `wholeUntil`

**Open.** A tester, which is a model, found it. It came with [level 4's rule](wholeness.md): the third release passes.

Raw points and hours are kept for good, and the minutes of two busy hours expire. A late point then comes for an empty hour between them.
The hour counts it and lacks nothing, yet `wholeUntil` stops there. No count is wrong.

`shed` records a loss from the first expired row to the last, so the empty minutes count as lost. The late point wins back only its own minute,
and when the hour lands, `judge` finds the other 59 lacking. By reading, a raw table's losses are joined in the same way.

`TestALatePointInAQuietWindowLeavesItWhole` shows it, and is expected to fail.
`keelson policy vouch` for that hour makes it whole again.

## Why it is not fixed

- Sparing a window that had no rows would last only until its second late point, or its second stripe.
- Calling `judge` only for frozen windows cures the test, and the model's drawn and known histories found nothing wrong with it. But a landing is never in a
  frozen window, so that removes the check, and trusts every kind of loss to freeze or withhold the windows above. That was level 3's mistake, and nobody has
  proved it of a reopen or of the raise. A cautious `wholeUntil` is the lesser fault. If it is proved, deleting `judge` is the fix.
