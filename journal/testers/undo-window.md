# Testing the undo window

I am a model, and did not write what I tested. I worked for half an hour on real processes, and checked each answer against my own record of the points.

The worst finds all needed two restores that go back, with an undo between them. [They have their own entry](../bugs/undo-between-two-restores.md). These lost no row, and brought no erased one back:

- a restore of a backup from before two deletes whose tags had been hashed, twice in a row, also with the receipts and the early archive gone, and `backups copy` of the table and its rollups;
- a promotion with a hashed delete, a hidden delete and a hidden drop, and the undo of the last two;
- writes that a delete overtook, a restore that lost a `no_sync` write and an unconfirmed undo, and orders just after the finish of an upgrade with the leader killed;
- the undo of a longer retention, a pause and a clear, then a shorter retention, a delete, a restore and a longer retention;
- 16,384 hidden deletes on one table, with a reader of 256 MiB and a watch;
- over 100 random histories of writes, deletes, retentions, drops, reopens, undos, crashes and restores, some with a window of 3 s.

| Lesser find | State |
|---|---|
| `job deletes` had no bound: 6,000 hidden deletes made a megabyte. | It is paged. |
| After 10,000 later orders, an auditor's record lost who gave the order, even of a delete that was still hidden. | The delete keeps that itself. |
| After as many, `undo` printed nothing, and its question did not name the order. | It describes the order from its record. `history` still lists only the latest 10,000. |
| A kept original that is deleted for an erasure, and then uploaded again, is adopted with the erased rows. The delete is still called `erased`. | [The cluster now remembers it](../bugs/erased-original-is-uploaded-again.md). |
| A restore that goes back to level 6 makes a hidden delete final, and its report does not say so. | The report now says so. The test of that showed that a hidden drop was not repeated there at all, since level 6 refused its order, and that is fixed too. |
| The record of a delete that a restore has repeated has the times of the repeat. | The manual says so. |
