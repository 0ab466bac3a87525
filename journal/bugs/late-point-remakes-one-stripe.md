# A late point made one stripe of a window that had lost the others

**Found** by a tester (a model).

**How it showed.** `late-point-remakes-one-stripe`: an hour counted 6 of 101 points, and was called whole.

**Cause.** A change makes only its own stripes dirty, which assumes that the target holds the others. The target's own retention had taken them, and recorded
nothing.

**Fix.** A window leaves the record of whole ones when its rows expire, and a change to a window outside that record is of all series. See [Whole only on
evidence](../wholeness.md). The raise makes such windows again.

**Cost.** Level 4. A window that can never be whole is made in all stripes for each late point.

**Test.** `testdata/level3/late-point-remakes-one-stripe.txt` in `internal/lab/history`, at level 4, at level 3, and raised after each step.
