# Long names and strings ran leaders and compactors out of memory

**Found** by a tester (a model): in `long-field-names-kill-each-leader`, eight legal writes killed two of three writers. The same tester saw one merge of long strings take 2.3 GiB.

**Cause.** No budget counted the bytes of names. A rollup makes four columns of a field, and a footer holds each name three times. Footers were read ahead as if each took 16 KiB.
Row groups were bounded in rows and cells only. A merge held all rows of one instant, however many.

**Fix.**
- Sums and piles charge names by their length, and a file whose footer would pass 128 MiB is packed.
- A row group holds at most 32 MiB of text, or 8 MiB if it is packed. A rollup divides a larger row by its fields.
- Files with long footers are opened in their turn, within 256 MiB for the whole process. A footer longer than that is not read from an object that no catalog lists.
- A merge divides one instant by series, and writes summaries as they come. One series with over 384 MiB of raw points at one instant fails its merge, and the files stay as they are.

**What went wrong first.** Cutting a slice of sorted rows again would have dropped a tag whose first value was not the empty one, which only a pile promises. `Slice` now looks at the values.
And dividing an instant by series at first saved nothing, 2.4 GiB as before: each string that was kept held its whole page. A pile now copies them.

**Why that one series stays unmerged.** Two fixes were weighed later, on paper only. More memory for the pile would make one row that a smaller writer could neither check nor erase from, which is worse than small files.
Passes by field would write one series and time as several rows. A merge could then put out more rows than it read, and its account, which is the check that it has lost none, has no term for that. `TestASeriesWithMuchTextAtOneInstantIsMerged` is expected to fail.

**Cost.** A footer of over 2 MiB takes one more request.

**Tests.** `TestLongNamesAreRolledUpIntoSmallRowGroups`, `TestLongStringsAreMergedIntoSmallRowGroups`, `TestAMergeHoldsLittleOfOneInstant`, `TestLongFootersWaitForRoomAndGiveItBack`.
