# A backlog of rollups fills a small store's queue, and a bare majority saves nothing

**Found** by a tester (a model): `own-rollups-stop-a-bare-majoritys-saves`.

**How it shows.** Two of three writers are up, with 20,000 open files. The store serves 200 requests a second, in order. Once rollups are set on eight tables of 900 files, no change is saved for 16 to 20 s. Nothing is lost.

**Cause.** Maintenance keeps as many reads under way as [the limit on open files](reads-use-up-the-open-files.md) allows, whatever the store's pace. The ledger's writes wait behind them, time out after 4 s and lose their place.

**Not fixed at first.** The tester proposed a bound of what the store has answered in the last second. Reads that hang would then fill that bound under any limit on open files, which brings back
[a worse bug](hung-reads-send-the-lead-round.md), and a store that takes over a second for every read would stay at the floor. A sound bound must tell a queue from a hang. This was reasoned, and no fix was built.

**Fix.** [The window of maintenance](../transfer.md#the-window-telling-a-queue-from-a-hang) came later.

**Test.** `TestABacklogOfMaintenanceLeavesASmallStoreTimeForTheLedger`.
