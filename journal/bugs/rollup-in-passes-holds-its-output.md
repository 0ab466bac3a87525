# A rollup in passes held all of its output, and could miss a column

**Found** by two testers (models), as `rollup-output-kills-each-small-leader` and `new-field-parks-a-rollup-of-uneven-stripes`. One window of 1.2 million series ended each leader of 512 MiB in turn. Another was parked with "a row group has a column that its file lacks".

**Cause.** The first pass opened all parts, and only the last ended them. Nothing was reserved for them. Their columns came from the files that had been opened by then, and a pass that proves too large does not open all of its files.

**Fix.** Such a rollup has one output open at a time, reserves for it, and ends it at a quarter of its memory. The planner reserves keys to match. If those run out, the last output grows only as far as the budget lets it. A fold's job sends only so much without waiting for the bucket. The columns come from the footers of all inputs. So [the bound of 2 GiB](output-held-whole.md) no longer stops a window.

**Cost.** Footers are read once more, and such a job uploads one output at a time. Its leader now peaks at 357 MiB.

**Tests.** `TestARollupInPassesHoldsLittleOfItsOutput`, `TestTheLastOutputOfARollupGrowsOnlyWithinTheBudget` and `TestARollupInPassesHasTheColumnsOfFilesThatItsFirstPassDidNotReach`.
