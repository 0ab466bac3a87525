# Copies of slow requests crowded a narrow link

**Found** by a tester (a model). The fix for [one lost request](one-request-to-the-store-hangs.md) caused it for queries and writes, and no release has that. A job's uploads had it at e50b777.

**How it showed.** On 4 Mbit/s, a query of 100 files took 28 s and 14 MB, where e50b777 takes 7.5 s and 3.8 MB. One file of 5.6 MB got 503 at every try. A job sent a slow upload four times.

**Cause.** A read that shared its link with dozens brought under 4 KiB between two looks, and passed for lost. Nothing knew how far an upload had got.

**Fix.** One `hedge.Pace` decides for all three. A request that carries 4 KiB a second gets no copy, and the copies of reads take turns as those of uploads did. An upload's progress
is what the socket has been given, less what its peer has yet to acknowledge. The file now takes 12 s, and is sent once.

**A wrong guess.** Counting an upload's bytes had been rejected, since a socket's buffer takes a small file whole. The kernel says how much of that is left.

**Cost.** A request that stops in the middle gets its copy after 1 to 2 s. While copies of reads hang, the next waits up to 1.2 s for each that is ahead of it. Outside Linux, or behind a proxy
that buffers whole bodies, an upload's last bytes look like silence, and only the turns bound its copies.

**Tests.** `TestReadsThatFillTheirLinkAreHardlySlowedByCopies`, `TestAnUploadCountsOnlyTheBytesThatTheStoreHasTaken`, `TestAJobsUploadGetsNoCopyWhileItsBytesLeave`.
`TestAnUploadGetsNoCopyWhileItsBytesLeave` and `TestAnUploadThatStopsMovingGetsACopySoon` guard the rule itself.
