# A key that nobody can seal stops all maintenance

**Found** by a developer (a model), in the journal and then in fake time. It loses no data, and `status` names the job.

**How it showed.** The bucket denied one table's folder to every writer. That table's job could be neither uploaded nor sealed, and stayed open. After the next change of leader no maintenance was done at all.

**Cause.** A new leader seals every open job's keys before its term goes into the head.

**Fixed in part.** An upload that got 403 at every attempt cannot land later, so its job is now closed with no seal (`TestUploadsThatWereDeniedHoldUpNoLaterLeader`, guarded by
`TestAnUploadThatWasLostAndThenDeniedIsStillSealed`). At first that left out checkpoints and jobs of over 8 MiB, as a tester (a model) showed (`TestDeniedCheckpointsHoldUpNoLaterLeader`).
A denial alone now leaves a job open only during an attempt, or if it makes the executor cut another upload short.

**A bound in the promises** (`TestAKeyThatNobodyCanSealIsNamedAndHoldsUpMaintenanceOnlyUntilItIsAllowed`): a job whose upload is in doubt, or that a change of leader interrupts, while its key is denied to all.

| Tried | Why it fails |
|---|---|
| Take the denial for a seal | It may be lifted, and the old leader may have other rights. Its upload would then land under the new term, which P3 rules out. |
| Work on, and leave the old term in the head | The head would keep the letter of P3, and no old upload would be refused. |
| A head for each table | It keeps the promise for each table, but is a new format, and a restore must then read them all. It was not built. |
