# What an undo promises

[The undo window](undo-window.md) has replaced these mechanisms.

## The problem

Testers (models) lost rows in nine ways although they asked for the undo before the time that had been printed. The options below were argued, and only the chosen ones were built.

## The deadline

The grace is now the time in which an undo was possible, and not the time that has passed.

| Option | Outcome |
|---|---|
| The command waits for the bucket, with its hold in place | Built, since it works at level 5. Alone it fails the operator who comes back after the outage. |
| The leader remembers outages, and collects later | A restarted leader forgets them, and `history` on a reader could not show the true time. |
| Ticks report no elapsed time in an outage | It needs no new level, but also stops the id horizon, so ids would fill the writers' memory. Level 5 [does it for up to an hour](bugs/grace-runs-on-at-level-5.md). |
| A tick says that the bucket is down, and only the countdowns stop | Chosen, at level 6. |
| Every undo adds a minute as it begins | Undos that come more often than that would stop all deletion. Only one that fails adds it. |

The archive counts as behind from 16 s. A bound near its usual lag of 4 s would stop all deletion for good on a bucket that is merely slow.

## A stuck attempt

A limit on each call to the bucket would refuse every undo on a store that lists slowly. To renew the lease only while the redo advances has the same fault.
So attempts share the lease, and the Freeze entry, which could always be applied only once, picks the winner. That needed no change of format.
A small read beside the redo tells a silent bucket from a slow one.

## A write that the delete overtook

| Option | Outcome |
|---|---|
| Answer 503 | It is simple, but each deliberate erasure under ingest then fails writes, whose retries bring the erased series back. Level 5 does this, having nothing better. |
| Give the write a new index | A write whose hang-up a proxy hides would undo the delete. |
| Apply every refused change in the redo | It counts rows twice in a format that merges nothing, and saves writes whose clients were told that nothing was written. |
| Leave out one delete at a time, so that each stage has an upload | A script of deletes would outrun the write. |
| The trimmed change names the refused one | Chosen, at level 6. |

Two things were missed at first. A delete that stays may have finished before the mistake, so the redo must make it pending again. And the undo may switch between the refusal and the trimmed change, so the log must refuse that change.

## The check of the tables

`View.CheckTables` holds the records against each other, the files and the tombstones. A redo asks it before a switch or a restore takes its result, and the model of points after every entry but an idle tick.
It holds only what is certain, since a false alarm would refuse an undo. That a table and its rollup count the same is not among it: the catalog does not say where in a file's span its rows lie.
The first version took a file to be as of an index no later than its own. The model refuted that at once: a file that a delete has found clean keeps its index.
An ordinary restore does not ask it. That state is the cluster's own, by its hash, and to refuse it would leave the operator with nothing.

## Two refusals that stay

Both change nothing, and each has a way out. These fixes were argued, and not built.

**A rollup that has made windows and then been cleared.** To keep the old history's windows is wrong if they lack the rows that return. To make them again needs a rollup that is cleared and yet works, and about thirty rules go by "cleared", among them those for deletes, retention and late points.
It would also count points that came after the clearing, so it would not give the history without the mistake. Undoing the clearing too gives the same windows under rules that are tested.

**Records of over 8 MiB.** The switch holds each later delete, since all are pending again. To stage those ahead would put megabytes into the undo's record, which each touch copies. To compress the entry would pass the test, whose tags are one letter, and only move the limit.
Either would leave thousands of deletes pending at once, whose lists no budget covers yet, and so turn a refusal into a writer that passes its memory. That has to be mended first. The refusal now [keeps the objects for a day](bugs/failed-undo-loses-its-objects.md), for `restore --undo`.
