# A late point should cost its own size

This is a design. None of it is built.

## The problem

One gateway in nine that runs 150 s late touches nearly all 64 stripes. So its windows are made again every few seconds: 4,000 late points cost 83 MB of uploads, where the 200,000 before them had cost 4.
The hour above then counts those stripes again from all of its minutes, since nothing can be taken out of a minimum.

## The design

A rollup's rows add up, and never overwrite each other. So a window may have several rows for a series, and a merge may add them up later.

1. **A fold that has landed starts a second set of sums,** with the same index and the same [ledger](blocks.md). A late cell that the ledger proves new goes into both. A retry goes into neither.
2. **Its job adds a file, and removes none,** if no slot has been spoiled and no delete has touched the window since the last landing. Otherwise it revises the stripes, as today.
3. **The result names the input index that it builds on.** The log refuses it unless that is the one with which the window last landed, in all of its stripes. So an addition takes effect once, and never on top of another writer's revision.
   That is a new rule, and needs a level.
4. **The hour sees one more file,** and adds it like any other. Its first and last values need a change, since a slot's are now judged by the start of their source window, and two rows would share that.

That would delete the rests between revisions, and `Settling`.

## What has to be settled first

- A successor's fold has no second set for a landing that it did not make. It can revise once, or keep a set for each landing that it sees.
- A fold is kept for only one more window. A later point has to read the files that overlap it, and its series' row groups, to prove that it is new.
- A restore that loses a late file, or its addition, must make the whole window due again.
- Other tools read a rollup's files, and would meet several rows for one series and window until the next merge.
- The model of points must draw additions beside revisions, deletes and restores before any of this enters the product.
