# A retention on a dropped rollup hid a window early

**Found** by a tester (a model), whose random walk met it 4 times in about 200 families of tables. The release has it too.

**How it showed.** A daily rollup was dropped, its name got a retention, and the drop was undone or the rollup set again. The day that held the cutoff was missing, and was called whole.

**Cause.** A dropped name has no windows, so the retention hid rows up to the cutoff itself. A window's row is dated at its start, and nothing moved that edge back when the name had windows again.

**Fix.** From level 8, both ways of getting windows cut the hidden time back to a whole window, by the rule that a longer retention uses.

**Test.** `TestARetentionOnADroppedRollupHidesNoWindowEarly`.
