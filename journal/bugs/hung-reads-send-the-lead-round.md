# One table whose reads hung sent the lead round

**Found** by a tester (a model): `lead-circles-on-read-slots`. [The bound on reads](reads-use-up-the-open-files.md) caused it, and no release has it.

**How it showed.** Reads of one table's folder hung for every writer. The lead moved every 4 to 6 s, and another table's rollups took 3 to 4 s. With no fault, a backlog under a limit of 1,024 files delayed them by 18 s or more.

**Cause.** All of maintenance shared one queue for slots, which that table filled. A sound job then stalled, and a follower with free slots passed its trial. The leader's own trial waited in the full queue, and lost.

**Fix.** Maintenance takes at most half of the slots for one folder, and trials queue by themselves. The case now has no handover under either limit, and the rollups take 0.3 s at most. Beside the backlog they take 1.6 s.

**Wrong guess.** The trials' queue alone stopped the handovers, but the other table then waited for 21 to over 45 s. Each handover had freed the slots.

**Cost.** Under a limit of 1,024 files, the jobs of one table have 32 reads at once, not 48.

**Left.** Two such tables can still fill the queue, and other tables then wait for those reads to end: `TestTwoFoldersWhoseReadsHangHoldUpNoOther`. A share that shrinks with the number of folders would end that, and was not built.

**Tests.** `TestAFolderWhoseReadsHangHoldsUpNoOther` and `TestATrialWaitsBehindNoMaintenance`. The test of the sixteenth now spreads its reads over folders, with the same counts.
