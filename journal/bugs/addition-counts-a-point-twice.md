# An addition counted a point twice

**Found** by the model of points, in two histories, before any release had additions.

**Stripes that land out of order.** Two jobs made one stripe each of a window. The later landed first, and the earlier then recorded its own index as the one up to which the window counts.
The addition summed the files after that index, though one stripe had them already. Now only a job of all stripes records such an index.

**A hidden row.** A delete that could be undone hid a rollup's row, and a late point overwrote one of that row's points. The addition saw no overwrite, since the old point was hidden. After the undo the window counted both, until it was made again.
Now no job adds to a window in which an undo could bring rows back.

**Tests.** `stripes-land-out-of-order` and `undone/late-point-overwrites-a-hidden-one`, in the histories' test data.
