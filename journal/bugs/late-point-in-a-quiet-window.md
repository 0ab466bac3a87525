# A late point in a quiet window stopped `wholeUntil`

**Found** by a tester (a model). It came with [level 4's rule](../wholeness.md): the third release passes.

**How it showed.** Raw points and hours are kept for good, and the minutes of two busy hours expire. A late point then comes for an empty hour between them.
The hour counted it and lacked nothing, yet `wholeUntil` stopped there for good. The same happened between expired raw rows, once the retention was lengthened.

**Cause.** A loss is recorded from the first expired row to the last, so the empty minutes count as lost. Each landing was judged by that coarse record, though
the hour's own record was exact: it was whole and had no row, so no point had been saved in it.

**Fix.** `judge` is gone. The coarse record only keeps a window from becoming whole.

## Why that is sound

To show: if a window is whole and can be made, its source has, or is about to get, every point that belongs in it.

| What happens | Why it still holds |
|---|---|
| The window is granted | Its source lacks nothing, and it is made in all series. |
| The source loses rows, by expiry, a drop or a lost file (`shed`, `repair`) | If the window waits, here or further down, `forfeit` withholds it and all above. If it has rows it freezes. Otherwise it had no point. |
| It thaws | It shows no row. Rows go by a delete, which takes the points out of the count; by its own retention, which cuts `whole`; or with a file, and `repair` withholds a frozen window. |
| A point cannot reach it: before a start, in a frozen window below, lost by a restore, left by `take-back` | Each goes through `markShort`, which withholds every tier above. |
| A reopen, or `policy vouch` | The operator gives up the points that are missing, or says that there are none. |
| The raise | It keeps a window whose source lacks rows only if the chain stood before they could go. The old rules then froze it or marked it short, by the same three cases. |

A landing adds nothing to this. It could only go wrong by counting less than the window had, which would be a loss of rows, and is ruled out by the same freeze.

**Wrong guesses.** Sparing a window with no rows at its landing lasts only until its second late point. Exact records, by file, grow without bound and still fail
under a merged file.

**What stays cautious.** A window that its own retention has taken, over a source that has expired around it, has no evidence either way.

**Tests.** The histories `late-point-in-a-quiet-window` and `late-point-between-expired-raw-rows`. The model had excused every window between expired rows, and now
excuses only that last kind.
