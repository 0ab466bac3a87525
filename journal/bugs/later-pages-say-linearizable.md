# Later pages of a listing kept the label `linearizable`

**Found** by the first check of the promises, and left.

**How it showed.** A page that was asked for a minute after the first lacked that minute's changes, and was labeled `linearizable`.

**Cause.** Only the staleness of the first page's label was aged, and only by the monotonic clock, which stops while a machine is suspended.

**Fix.** Only the first page has the label. The Go client gives it to the whole listing, which is one call. Labels age by both clocks.

**Cost.** The client of an earlier release takes the last page's label, so it calls a listing of over 10,000 files stale by its duration.

**Test.** `TestOnlyTheFirstPageOfAListingIsLinearizable`.
