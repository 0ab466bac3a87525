# A row group's series were all spelled out before any limit was checked

**Found** by testers (models): one read it in the code of merges, and one saw a query of 800,000 series fail.

**How it showed.** Three tags with 100 values of 1 KB make 800,000 series, which store in two small files. One query of them took a reader to 2,207 MiB.

**Cause.** A file holds each value of a tag once. Three places turned a whole row group into one string for each series, and only then looked at their memory.

| Place | Fix |
|---|---|
| The tally of a query or a rollup | It takes no more series once it is full, and is halved as usual. |
| A rewrite's pile, beside sparse tags | It takes a group in steps. It never spells out rows that it already holds: the pass begins again, with whole series from its start. |
| The decoder, in a file with many tags | It makes vectors for the tags that the group has, if those take less. |

The query now takes 509 MiB.

**A twin.** Each core held a decoded row group that nothing counted. With `GOMAXPROCS=32`, 100 queries over tags of 63 KB took 1,840 MiB. Queries now share 256 MiB for those, and rollups 1 GiB.
The same run takes 1,653 MiB. That is more than the 1,430 that the manual gave, which had also left out the garbage collector's fifth, and is corrected.

**Cost.** A merge that meets sparse tags reads its first inputs twice, and one of very long series makes more passes: 400,000 of 3 KB at one instant took 32 s with the check. Very large row groups are decoded one at a time.

**Tests.** Those in `engine/spelling_test.go`, and `TestQueriesAndRollupsWaitForRoomToDecodeARowGroup`.
